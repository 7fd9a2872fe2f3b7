//go:build !linux

package hugeheap

import "context"

// Populate does nothing here.
func Populate(context.Context, int) {}

// Reserve does nothing here.
func Reserve(int) {}
