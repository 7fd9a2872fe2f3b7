// Package formats_test holds every stored structure to its format's version.
package formats_test

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"go/types"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"
)

var record = flag.Bool("record", false, "note the present structures under versions that no release has")

// formats gives the constant that holds each format's version, and then the types that it stores.
var formats = map[string][]string{
	"batch":      {"model/evidence.formatVersion", "model/evidence.Batch"},
	"chunk":      {"model/api.chunkVersion", "model/api.Chunk"},
	"credential": {"model/auth.fileVersion", "model/auth.Principal"},
	"log":        {"ledger/store.format", "ledger/store.segmentHeader", "ledger/store.checkpoint", "ledger/replica.Membership"},
	"entry":      {"ledger/state.entryVersion", "ledger/state.Receipt", "ledger/state.offeredAnswer", "ledger/state.Change", "tier.Command", "tier.Output", "tier.report", "tier.ruling"},
	"checkpoint": {"tier.checkpointVersion", "ledger/state.data", "tier.Book", "tier.position", "tier.solverState"},
	"engine":     {"engine.snapshotVersion", "engine.saved"},
	"hub":        {"engine.hubVersion", "engine.savedHub", "solve.saved"},
	"shard":      {"shard.snapshotVersion", "shard.Saved"},
	"bench":      {"lab/bench.resultsVersion", "lab/bench.record"},
	"series":     {"model/series.blockVersion", "model/series.Cell", "model/series.RouteChange"},
	"history":    {"serve/archive.fileVersion", "serve/archive.order", "serve/archive.parcel"},
	"flows":      {"agent/flowfile.version", "agent/flowfile.State"},
}

const (
	prefix = "hopscope/internal/"
	// Each line is a format, a version, the digest of its structure, and the release that has it, if any.
	register = "testdata/structures.txt"
)

// describe lists the fields that an encoder sees. Types' names are left out, since no encoder keeps them.
func describe(t types.Type, open []types.Type) string {
	if named, ok := types.Unalias(t).(*types.Named); ok {
		if at := slices.Index(open, t); at >= 0 {
			return fmt.Sprint("again", len(open)-at)
		}
		if pkg := named.Obj().Pkg(); pkg == nil || !strings.HasPrefix(pkg.Path(), prefix) {
			return named.String()
		}
		open = append(slices.Clip(open), t)
	}
	switch t := t.Underlying().(type) {
	case *types.Struct:
		var fields []string
		for i := range t.NumFields() {
			if f := t.Field(i); f.Exported() || f.Embedded() {
				fields = append(fields, f.Name()+" "+describe(f.Type(), open)+t.Tag(i))
			}
		}
		slices.Sort(fields)
		return "{" + strings.Join(fields, ";") + "}"
	case *types.Pointer:
		return describe(t.Elem(), open)
	case *types.Slice:
		return "[]" + describe(t.Elem(), open)
	case *types.Array:
		return fmt.Sprint("[", t.Len(), "]", describe(t.Elem(), open))
	case *types.Map:
		return "map[" + describe(t.Key(), open) + "]" + describe(t.Elem(), open)
	default:
		return t.String()
	}
}

func load(t *testing.T) map[string]*packages.Package {
	list, err := packages.Load(&packages.Config{Mode: packages.NeedName | packages.NeedImports | packages.NeedTypes | packages.NeedSyntax}, prefix+"...")
	if err != nil || packages.PrintErrors(list) > 0 {
		t.Fatal("cannot load the packages: ", err)
	}
	byName := map[string]*packages.Package{}
	for _, p := range list {
		byName[strings.TrimPrefix(p.PkgPath, prefix)] = p
	}
	return byName
}

func TestNoStoredStructureChangesWithoutANewVersion(t *testing.T) {
	// These two store no types of their own.
	loaded, covered := load(t), map[string]bool{"base/flat": true, "tier/host": true}
	find := func(name string) types.Object {
		pkg, ident, _ := strings.Cut(name, ".")
		if covered[pkg] = true; loaded[pkg] == nil || loaded[pkg].Types.Scope().Lookup(ident) == nil {
			t.Fatalf("%s is gone: name what took its place", name)
		}
		return loaded[pkg].Types.Scope().Lookup(ident)
	}
	text, err := os.ReadFile(register)
	if err != nil {
		t.Fatal(err)
	}
	lines := slices.Collect(strings.Lines(string(text)))
	for _, format := range slices.Sorted(maps.Keys(formats)) {
		var structure string
		for _, name := range formats[format][1:] {
			structure += describe(find(name).Type(), nil)
		}
		key := fmt.Sprint(format, " ", strings.Trim(find(formats[format][0]).(*types.Const).Val().String(), `"`), " ")
		now := fmt.Sprintf("%s%.8x", key, sha256.Sum256([]byte(structure)))
		at := slices.IndexFunc(lines, func(line string) bool { return strings.HasPrefix(line, key) })
		switch {
		case at >= 0 && strings.HasPrefix(lines[at], now):
		case at >= 0 && len(strings.Fields(lines[at])) > 3:
			t.Errorf("%shas been released, and its structure has changed: raise %s, and convert the old one", key, formats[format][0])
		case !*record:
			t.Errorf("%sis not as recorded: raise %s unless no release has this version, and run go test ./test/formats -record", key, formats[format][0])
		case at >= 0:
			lines[at] = now + "\n"
		default:
			lines = append(lines, now+"\n")
		}
	}
	for name, p := range loaded {
		if (p.Imports["encoding/gob"] != nil || p.Imports[prefix+"base/record"] != nil) && !covered[name] {
			t.Errorf("%s uses gob or record, and no format lists its types", name)
		}
	}
	if slices.Sort(lines); *record {
		if err := os.WriteFile(register, []byte(strings.Join(lines, "")), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}
