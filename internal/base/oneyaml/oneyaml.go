// Package oneyaml reads YAML files that must hold a single document.
package oneyaml

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"go.yaml.in/yaml/v3"
)

// Unmarshal is yaml.Unmarshal, but refuses the further documents that would be passed over. Empty ones may follow.
func Unmarshal(text []byte, into any) error {
	documents := yaml.NewDecoder(bytes.NewReader(text))
	err := documents.Decode(into)
	for err == nil {
		var more yaml.Node
		if err = documents.Decode(&more); err == nil && more.Content[0].ShortTag() != "!!null" {
			return fmt.Errorf("line %d: a second YAML document starts here; remove the --- to join the two", more.Line)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
