package scenario

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"hopscope/internal/base/oneyaml"
)

const maxYAMLDepth = 32

// nameFields hold text even where it is written as a number, as in "id: 7".
var nameFields = []string{"name", "id", "a", "b", "router", "link", "from"}

// converter rewrites YAML as JSON with every value on its original line, so
// one decoder serves both formats and its errors point into the user's file.
type converter struct {
	name string
	out  []byte
	line int
	// limit bounds what aliases may expand to.
	limit int
}

func yamlToJSON(name string, data []byte) ([]byte, error) {
	if len(data) > MaxYAMLBytes {
		return nil, tooLarge(name, MaxYAMLBytes)
	}
	var document yaml.Node
	if err := oneyaml.Unmarshal(data, &document); err != nil {
		return nil, yamlError(name, err)
	}
	if len(document.Content) == 0 {
		return nil, &Error{File: name, Line: 1, Cause: errors.New("the file holds only comments")}
	}
	c := converter{name: name, line: 1, limit: min(1<<20+50*len(data), MaxBytes)}
	err := c.node(document.Content[0], 0)
	return c.out, err
}

// yamlError lifts the line number out of the parser's message.
func yamlError(name string, err error) error {
	text := strings.TrimPrefix(err.Error(), "yaml: ")
	line := 1
	if _, scanErr := fmt.Sscanf(text, "line %d:", &line); scanErr == nil {
		_, text, _ = strings.Cut(text, ": ")
	}
	return &Error{File: name, Line: line, Cause: errors.New(text)}
}

func (c *converter) node(n *yaml.Node, depth int) error {
	if depth > maxYAMLDepth || len(c.out) > c.limit {
		return &Error{File: c.name, Line: n.Line, Cause: errors.New("values or aliases nest too deeply or expand too far")}
	}
	c.moveTo(n.Line)
	switch n.Kind {
	case yaml.AliasNode:
		return c.node(n.Alias, depth+1)
	case yaml.MappingNode:
		return c.mapping(n, depth)
	case yaml.SequenceNode:
		c.out = append(c.out, '[')
		for i, item := range n.Content {
			c.comma(i)
			if err := c.node(item, depth+1); err != nil {
				return err
			}
		}
		c.out = append(c.out, ']')
		return nil
	default:
		c.scalar(n)
		return nil
	}
}

func (c *converter) mapping(n *yaml.Node, depth int) error {
	pairs, err := merged(n)
	if err != nil {
		return &Error{File: c.name, Line: n.Line, Cause: err}
	}
	c.out = append(c.out, '{')
	for i := 0; i < len(pairs); i += 2 {
		key, value := pairs[i], pairs[i+1]
		c.comma(i)
		c.moveTo(key.Line)
		c.json(key.Value)
		c.out = append(c.out, ':')
		if value.Kind == yaml.ScalarNode && value.Tag != "!!null" && slices.Contains(nameFields, key.Value) {
			c.json(value.Value)
		} else if err := c.node(value, depth+1); err != nil {
			return err
		}
	}
	c.out = append(c.out, '}')
	return nil
}

// merged returns a mapping's keys and values in turn, with "<<" expanded.
func merged(n *yaml.Node) ([]*yaml.Node, error) {
	if !slices.ContainsFunc(n.Content, func(key *yaml.Node) bool { return key.Tag == "!!merge" }) {
		return n.Content, nil
	}
	var fields map[string]yaml.Node
	if err := n.Decode(&fields); err != nil {
		return nil, err
	}
	var keys []*yaml.Node
	for key, value := range fields {
		keys = append(keys, &yaml.Node{Value: key, Line: value.Line, Content: []*yaml.Node{&value}})
	}
	slices.SortFunc(keys, func(a, b *yaml.Node) int { return a.Line - b.Line })
	var pairs []*yaml.Node
	for _, key := range keys {
		pairs = append(pairs, key, key.Content[0])
	}
	return pairs, nil
}

func (c *converter) scalar(n *yaml.Node) {
	var value any
	if n.Tag == "!!str" || n.Decode(&value) != nil {
		value = n.Value
	}
	c.json(value)
}

func (c *converter) json(value any) {
	text, err := json.Marshal(value)
	if err != nil {
		// Infinity and NaN become text, which no numeric field accepts.
		text = strconv.AppendQuote(nil, fmt.Sprint(value))
	}
	c.out = append(c.out, text...)
}

func (c *converter) comma(index int) {
	if index > 0 {
		c.out = append(c.out, ',')
	}
}

func (c *converter) moveTo(line int) {
	for ; c.line < line; c.line++ {
		c.out = append(c.out, '\n')
	}
}
