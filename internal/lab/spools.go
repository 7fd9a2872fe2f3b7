package lab

import (
	"golang.org/x/sys/unix"

	"hopscope/internal/lab/proc"
)

// spoolDir makes a temporary folder for so many agents' spools, in memory if there is room. Real agents each
// have a disk. On the one that the nodes sync, a write can hold up a whole lane for a second.
func spoolDir(agents int) (dir string, remove func(), err error) {
	const memory, roomPerAgent = "/dev/shm", 8 << 20
	var fs unix.Statfs_t
	if unix.Statfs(memory, &fs) == nil && float64(fs.Bavail)*float64(fs.Bsize) > float64(agents)*roomPerAgent {
		if dir, remove, err = proc.TempDirIn(memory, "hopscope-spools-"); err == nil {
			return dir, remove, nil
		}
	}
	return proc.TempDir("hopscope-spools-")
}
