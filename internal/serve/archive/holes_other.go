//go:build !linux

package archive

import (
	"errors"
	"os"
)

func punchHole(*os.File, int64, int64) error {
	return errors.New("there is no room for a smaller copy of the file")
}

func roomTaken(info os.FileInfo) int64 { return info.Size() }
