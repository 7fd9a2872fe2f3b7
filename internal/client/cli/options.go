package cli

import (
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v3"

	"hopscope/internal/base/oneyaml"
)

// optionSources lets a flag come from the environment or, failing that, from a
// YAML file. --secret-file is HOPSCOPE_SECRET_FILE in one and secret-file in the other.
func optionSources() []kong.Option {
	return []kong.Option{
		kong.Resolvers(kong.ResolverFunc(func(ctx *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
			// Deployments often use HOPSCOPE_VERSION to pick a release.
			if value := os.Getenv(variableOf(flag)); value != "" && takesOption(ctx, flag) && flag.Name != "version" {
				return value, nil
			}
			return nil, nil
		})),
		kong.Configuration(readOptionFile),
		kong.PostBuild(checkValues),
	}
}

func variableOf(flag *kong.Flag) string {
	return "HOPSCOPE_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
}

func commandOf(ctx *kong.Context) string {
	command, _, _ := strings.Cut(ctx.Command(), " ")
	return command
}

// takesOption keeps an operator's usual settings away from the emulator, whose
// made-up evidence must never reach a real cluster by accident.
// What a host says of itself is for its server, agent or credential, and its AS for steer: to other commands the same flags name what to act on.
func takesOption(ctx *kong.Context, flag *kong.Flag) bool {
	switch commandOf(ctx) {
	case "lab", "demo":
		return false
	case "server", "agent", "credential", "": // hopscope-agent has no commands.
		return true
	case "steer":
		return flag.Name != "site"
	}
	return !slices.Contains([]string{"site", "name", "worker", "asn"}, flag.Name)
}

// optionFile maps flags' names to their values, for every command that has them.
type optionFile map[string]yaml.Node

func readOptionFile(r io.Reader) (kong.Resolver, error) {
	text, err := io.ReadAll(r)
	if err != nil {
		return nil, err
	}
	file := optionFile{}
	return file, oneyaml.Unmarshal(text, &file)
}

// Validate refuses a misspelt or nested option, which would otherwise do nothing.
func (f optionFile) Validate(app *kong.Application) error {
	known := map[string]bool{}
	err := kong.Visit(app, func(node kong.Visitable, next kong.Next) error {
		if flag, ok := node.(*kong.Flag); ok {
			known[flag.Name] = true
		}
		return next(nil)
	})
	for name, value := range f {
		if !known[name] {
			return fmt.Errorf("the config file sets %q, but no command has that option", name)
		}
		if value.Decode(new(string)) != nil && value.Decode(new([]string)) != nil {
			return fmt.Errorf("line %d of the config file nests a list or a map under %q; write every option at the top level", value.Line, name)
		}
	}
	return err
}

// Resolve gives a value as it was written. YAML would take the name 010 for the number 8.
func (f optionFile) Resolve(ctx *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
	node := f[flag.Name]
	if node.ShortTag() == "!!null" || os.Getenv(variableOf(flag)) != "" || !takesOption(ctx, flag) {
		return nil, nil
	}
	var text string
	if node.Decode(&text) == nil {
		return inDecimal(text, flag), nil
	}
	var list []string
	if node.Decode(&list) != nil || len(list) > 1 && flag.Target.Kind() != reflect.Slice {
		return nil, fmt.Errorf("line %d of the config file has a list or a map where one value belongs", node.Line)
	}
	if _, whole := flag.Target.Interface().(URLs); whole {
		return list, nil
	}
	if flag.Target.Kind() == reflect.Slice && flag.Tag.Sep == -1 {
		items := make([]any, len(list))
		for i, item := range list {
			items[i] = item
		}
		return items, nil
	}
	return strings.Join(list, ","), nil
}

// inDecimal lets a flag that takes a number be written 1e3 or 1_000, and reads no leading zero as octal.
func inDecimal(text string, flag *kong.Flag) string {
	number, err := strconv.ParseFloat(strings.ReplaceAll(text, "_", ""), 64)
	if err != nil || !flag.Target.CanInt() && !flag.Target.CanUint() && !flag.Target.CanFloat() {
		return text
	}
	return strconv.FormatFloat(number, 'f', -1, 64)
}
