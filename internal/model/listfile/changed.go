package listfile

import (
	"fmt"
	"io"
)

// ChangedTargets says why a list that an earlier release took would be refused today, or is read otherwise than it was.
func ChangedTargets(name string, r io.Reader) error {
	return changed(name, r, readTargets)
}

// ChangedNetworks does the same for a list of networks.
func ChangedNetworks(name string, r io.Reader) error {
	return changed(name, r, readNetworks)
}

// A Change is the first line of a sound list that earlier releases read otherwise.
type Change struct {
	name, how string
	line      int
}

func (c *Change) Error() string { return fmt.Sprintf("%s:%d: %s", c.name, c.line, c.how) }

func changed[T any](name string, r io.Reader, read func(string, io.Reader, *list) ([]T, error)) error {
	var l list
	if _, err := read(name, r, &l); err != nil || l.change == nil {
		return err
	}
	l.change.name = name
	return l.change
}

func (l *list) noteChange(line int, how string) {
	if l.change == nil {
		l.change = &Change{line: line, how: how}
	}
}
