// Package roomy keeps the state of the machine's disk out of tests that are not about a short one.
package roomy

import "github.com/cockroachdb/pebble/v2/vfs"

// FS is the real file system, which always reports plenty of room.
var FS vfs.FS = plenty{vfs.Default}

type plenty struct{ vfs.FS }

func (plenty) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39, UsedBytes: 1 << 39}, nil
}
