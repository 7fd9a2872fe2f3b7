package memory

import (
	"fmt"
	"math"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/dustin/go-humanize"
)

const (
	// leastSize is about what an idle node holds. Anything less is more likely a number without its unit.
	leastSize = 64 << 20
	// defaultShare leaves the kernel room for sockets, and for files that are being written.
	defaultShare = 0.85
)

// Size is a limit in bytes.
type Size int64

// UnmarshalText reads a size such as 6GiB or 1500MB.
func (s *Size) UnmarshalText(text []byte) error {
	bytes, err := humanize.ParseBytes(string(text))
	if err != nil || bytes > math.MaxInt64/2 {
		return fmt.Errorf("%q is not a size, such as 6GiB or 1500MB", text)
	}
	if bytes < leastSize {
		return fmt.Errorf("%q is less than the least, %v", text, Size(leastSize))
	}
	*s = Size(bytes)
	return nil
}

func (s Size) String() string { return humanize.IBytes(uint64(s)) }

// DefaultLimit is most of the cgroup's limit, or of the machine's memory if that is less.
func DefaultLimit() (Size, error) {
	most, err := memlimit.FromSystem()
	if err != nil {
		return 0, fmt.Errorf("find the size of this machine's memory: %w", err)
	}
	if group, err := memlimit.FromCgroup(); err == nil {
		most = min(most, group)
	}
	return Size(defaultShare * float64(most)), nil
}
