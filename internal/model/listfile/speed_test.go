package listfile

import (
	"bytes"
	"fmt"
	"testing"
)

func longList(header, format string) []byte {
	text := []byte(header)
	for i := range 1_000_000 {
		text = fmt.Appendf(text, format, fmt.Sprintf("%d.%d.%d.0/24", 11+i>>16, i>>8&255, i&255), 1+i%70_000)
	}
	return text
}

func BenchmarkAMillionLines(b *testing.B) {
	for name, text := range map[string][]byte{"networks": longList("", "%s AS%d\n"), "named": longList("", "%s AS%d Example Transit, Inc.\n")} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := Networks("", bytes.NewReader(text)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	text := longList("prefix,site,weight\n", "%s,ams,%d\n")
	b.Run("targets", func(b *testing.B) {
		for b.Loop() {
			if _, err := Targets("", bytes.NewReader(text)); err != nil {
				b.Fatal(err)
			}
		}
	})
}
