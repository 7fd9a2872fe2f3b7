package cli

import (
	"fmt"
	"reflect"
	"regexp"
	"strings"
	"time"

	"github.com/alecthomas/kong"
)

// checkValues puts every flag that takes one value under the rules of oneValue.
func checkValues(k *kong.Kong) error {
	return kong.Visit(k.Model.Node, func(visited kong.Visitable, next kong.Next) error {
		if command, ok := visited.(*kong.Node); ok {
			for _, flag := range command.Flags {
				if !flag.IsBool() && flag.Target.Kind() != reflect.Slice && !flag.IsMap() {
					flag.Mapper = &oneValue{flag.Mapper, flag.Hidden || strings.HasPrefix(command.Path(), "lab"), map[any]string{}}
				}
			}
		}
		return next(nil)
	})
}

// oneValue reads numbers in decimal. It refuses a negative length of time, and a second value that would drop the first.
type oneValue struct {
	kong.Mapper
	// experiment marks the flags of the lab, whose scripts let a later value override their own.
	experiment bool
	// given is keyed by where a value went, since a default is read into another place than an argument.
	given map[any]string
}

var leadingZeros = regexp.MustCompile(`^([+-]?)0[0_]*(\d)`)

func (o *oneValue) Decode(ctx *kong.DecodeContext, target reflect.Value) error {
	number := target.CanInt() || target.CanUint() || target.CanFloat()
	if text, ok := ctx.Scan.Peek().Value.(string); ok && number {
		ctx.Scan.PushTyped(leadingZeros.ReplaceAllString(text, "$1$2"), ctx.Scan.Pop().Type)
	}
	if err := o.Mapper.Decode(ctx, target); err != nil {
		return err
	}
	if span, ok := target.Interface().(time.Duration); ok && span < 0 && !o.experiment {
		return fmt.Errorf("%v is negative", span)
	}
	// An amount with a default only tunes. Any other value names something, which the user would take to be included.
	overrides := number && ctx.Value.HasDefault || o.experiment && ctx.Value.Tag.PlaceHolder != "FILE"
	place, value := target.Addr().Interface(), fmt.Sprint(target.Interface())
	if earlier, repeated := o.given[place]; repeated && earlier != value && !overrides {
		return fmt.Errorf("it takes one value, but was given %q and %q", earlier, value)
	}
	o.given[place] = value
	return nil
}
