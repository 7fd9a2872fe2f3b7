package archive

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

func punchHole(file *os.File, at, size int64) error {
	return os.NewSyscallError("fallocate", unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, at, size))
}

// roomTaken leaves out a file's holes.
func roomTaken(info os.FileInfo) int64 {
	if stat, known := info.Sys().(*syscall.Stat_t); known {
		return min(info.Size(), 512*stat.Blocks)
	}
	return info.Size()
}
