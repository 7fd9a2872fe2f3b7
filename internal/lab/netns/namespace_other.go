//go:build !linux

package netns

import (
	"errors"
	"os"
	"os/exec"
)

var errNeedsLinux = errors.New("network namespaces need Linux")

// New fails: only Linux has network namespaces.
func New() (*Namespace, error) { return nil, errNeedsLinux }

// Do fails: only Linux has network namespaces.
func (*Namespace) Do(func() error) error { return errNeedsLinux }

func finishChecksums(string) error { return errNeedsLinux }

func openTUN(string) (*os.File, error) { return nil, errNeedsLinux }

func startRealTime(*exec.Cmd) error { return errNeedsLinux }
