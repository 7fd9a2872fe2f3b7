package cli

import (
	"strings"

	"github.com/alecthomas/kong"
)

// URLs is a flag that lists addresses, which may have commas of their own.
type URLs []string

// Decode takes a config file's list as it is. In text, a comma within a query ends an address only if another follows.
func (u *URLs) Decode(ctx *kong.DecodeContext) error {
	token, err := ctx.Scan.PopValue("URL")
	if err != nil {
		return err
	}
	if list, ok := token.Value.([]string); ok {
		*u = append(*u, list...)
		return nil
	}
	for i, piece := range kong.SplitEscaped(token.String(), ',') {
		scheme, _, _ := strings.Cut(strings.ToLower(strings.TrimSpace(piece)), "://")
		if last := len(*u) - 1; i > 0 && strings.Contains((*u)[last], "?") && scheme != "http" && scheme != "https" {
			(*u)[last] += "," + piece
		} else {
			*u = append(*u, piece)
		}
	}
	return nil
}
