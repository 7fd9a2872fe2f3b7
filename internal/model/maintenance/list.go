package maintenance

import (
	"encoding/json"
	"fmt"
	"io"
)

const maxWindows = 1000

// Read takes a list of windows: a JSON object for each.
func Read(name string, r io.Reader) (windows []Window, err error) {
	in, ids := json.NewDecoder(r), map[string]bool{"": true}
	in.DisallowUnknownFields()
	for {
		var w Window
		if err = in.Decode(&w); err == io.EOF { //nolint:errorlint // The decoder returns it bare.
			return windows, nil
		} else if err == nil {
			err = w.Validate()
		}
		switch {
		case err != nil:
			return nil, fmt.Errorf("%s: window %d: %w", name, len(windows)+1, err)
		case ids[w.ID]:
			return nil, fmt.Errorf("%s: window %d needs an id of its own", name, len(windows)+1)
		case len(windows) == maxWindows:
			return nil, fmt.Errorf("%s: a cluster holds at most %d windows", name, maxWindows)
		}
		ids[w.ID], windows = true, append(windows, w)
	}
}

// Write undoes Read.
func Write(out io.Writer, windows []Window) error {
	for _, w := range windows {
		if err := json.NewEncoder(out).Encode(w); err != nil {
			return err
		}
	}
	return nil
}
