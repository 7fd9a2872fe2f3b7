//go:build !linux

package proc

import "errors"

// StartOn needs Linux.
func (*Group) StartOn(Cores, string, ...string) (*Process, error) {
	return nil, errors.New("only Linux can hold a process to some cores")
}
