package archive

import (
	bolt "go.etcd.io/bbolt"
	"golang.org/x/sys/unix"
)

// leastForgotten spares a small file the faults that bring its pages back.
const leastForgotten = 16 << 20

// forgetPages takes the file's pages out of the process, which would come to hold all that the scrub has read. The kernel's cache keeps them.
func forgetPages(raw *bolt.Tx) {
	if raw.Size() >= leastForgotten {
		// The transaction keeps the mapping in place. It is read-only, so nothing is lost, and failure is harmless.
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, raw.DB().Info().Data, uintptr(raw.Size()), unix.MADV_DONTNEED)
	}
}
