//go:build !linux

package server

import "time"

func readSlew() (_ time.Duration, ok bool) { return 0, false }
