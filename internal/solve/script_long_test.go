//go:build long

package solve_test

import "math"

func init() { scriptsPerFile = math.MaxInt }
