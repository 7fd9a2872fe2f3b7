//go:build !linux

package archive

import bolt "go.etcd.io/bbolt"

func forgetPages(*bolt.Tx) {}
