//go:build !linux

package scavenger

import "syscall"

func read(syscall.Conn) (s sample, known bool) { return s, false }
