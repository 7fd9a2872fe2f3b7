//go:build long

package scripts

import (
	_ "embed"
	"testing"

	"hopscope/internal/lab/pooled"
)

//go:embed testdata/floors.tsv
var floors string

func TestMain(m *testing.M) { pooled.Main(m, floors) }
