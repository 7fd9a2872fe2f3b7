package proc

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
)

// sweep waits for the end of its input. It tries twice, as children that are
// dying with their parent may still be writing.
const sweep = `read -r _; rm -rf -- "$0" || { sleep 1; rm -rf -- "$0"; }`

// TempDir makes a temporary folder that goes when remove is called, or when this
// process ends in any way. A shell holds a pipe from it, and sweeps up once that closes.
func TempDir(pattern string) (dir string, remove func(), err error) {
	return TempDirIn("", pattern)
}

// TempDirIn is TempDir within a given folder.
func TempDirIn(parent, pattern string) (dir string, remove func(), err error) {
	if dir, err = os.MkdirTemp(parent, pattern); err != nil {
		return "", nil, err
	}
	sweeper := exec.Command("/bin/sh", "-c", sweep, dir)
	sweeper.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	pipe, err := sweeper.StdinPipe()
	if err == nil {
		err = sweeper.Start()
	}
	if err != nil {
		return "", nil, errors.Join(err, os.Remove(dir))
	}
	return dir, func() { _, _ = pipe.Close(), sweeper.Wait() }, nil
}
