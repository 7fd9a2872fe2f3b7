package state

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"hopscope/internal/model/api"
	"hopscope/internal/model/listfile"
	"hopscope/internal/model/maintenance"
	"hopscope/internal/shard"
)

// A listReader parses a setting, and returns its length and how to index it.
type listReader func(source string, text []byte) (int, func() *shard.Lists, error)

// listReaders holds each list's reader for a new text, and the one for a text in the log. That refuses nothing,
// since an earlier release may have taken what this one would not.
var listReaders = map[api.Setting]struct{ offered, stored listReader }{
	api.Targets:     {readList(listfile.Targets, shard.Lists.WithTargets), readList(listfile.StoredTargets, shard.Lists.WithTargets)},
	api.Forbidden:   {readList(listfile.Forbidden, shard.Lists.WithForbidden), readList(listfile.StoredForbidden, shard.Lists.WithForbidden)},
	api.Networks:    {readList(listfile.Networks, shard.Lists.WithNetworks), readList(listfile.StoredNetworks, shard.Lists.WithNetworks)},
	api.Aliases:     {readList(listfile.Aliases, shard.Lists.WithAliases), readList(listfile.StoredAliases, shard.Lists.WithAliases)},
	api.Exchanges:   {readList(listfile.Exchanges, shard.Lists.WithExchanges), readList(listfile.StoredExchanges, shard.Lists.WithExchanges)},
	api.Maintenance: {readWindows, readWindows},
	api.Names:       {readList(listfile.Names, func(l shard.Lists, _ []listfile.Named) *shard.Lists { return &l }), skipList},
}

// skipList is for a list that no shard needs.
func skipList(string, []byte) (int, func() *shard.Lists, error) {
	return 0, func() *shard.Lists { return new(shard.Lists) }, nil
}

// readWindows gives the shards nothing, since planned work changes no probe and no claim.
var readWindows = readList(maintenance.Read, func(l shard.Lists, _ []maintenance.Window) *shard.Lists { return &l })

func readList[T any](parse func(string, io.Reader) ([]T, error), with func(shard.Lists, []T) *shard.Lists) listReader {
	return func(source string, text []byte) (int, func() *shard.Lists, error) {
		list, err := parse(source, bytes.NewReader(text))
		return len(list), func() *shard.Lists { return with(shard.Lists{}, list) }, err
	}
}

// CheckSetting parses a setting's text, and returns its number of entries.
// Errors call the text by the name source.
func CheckSetting(name api.Setting, source string, text []byte) (int, error) {
	read := listReaders[name].offered
	if read == nil {
		return 0, api.Errorf(api.NotFound, "there is no setting %q", name)
	}
	if len(text) > api.MaxSettingBytes {
		return 0, api.Errorf(api.TooLarge, "%s is over the limit of %d bytes", source, api.MaxSettingBytes)
	}
	entries, _, err := read(source, text)
	if err != nil {
		return 0, api.Errorf(api.Invalid, "%v", err)
	}
	return entries, nil
}

// Parse returns lists that hold only this one.
func (s Setting) Parse() (*shard.Lists, error) {
	_, index, err := s.read()
	if index == nil {
		return nil, err
	}
	return index(), err
}

func (s Setting) read() (int, func() *shard.Lists, error) {
	read := listReaders[s.Name].stored
	switch {
	case read == nil:
		return 0, nil, ErrNewerEntry
	case s.Version1:
		read = readList(listfile.FirstReleaseTargets, shard.Lists.WithTargets)
	case s.Name == api.Targets && !s.Version5:
		read = readList(listfile.EarlierTargets, shard.Lists.WithTargets)
	}
	text, err := s.Text()
	if err != nil {
		return 0, nil, err
	}
	return read(string(s.Name), text)
}

// Doubt says why a stored list would be refused today, and so may not mean what it meant. It is nil for a sound one.
func Doubt(name api.Setting, text []byte) error {
	_, err := CheckSetting(name, string(name), text)
	return doubt(name, err)
}

// InheritedDoubt is Doubt for a list that an earlier release took, which may be sound and yet have changed its meaning.
func InheritedDoubt(name api.Setting, text []byte) error {
	changed := map[api.Setting]func(string, io.Reader) error{api.Targets: listfile.ChangedTargets, api.Networks: listfile.ChangedNetworks}[name]
	if changed == nil {
		return Doubt(name, text)
	}
	return doubt(name, changed(string(name), bytes.NewReader(text)))
}

func doubt(name api.Setting, err error) error {
	if err == nil {
		return nil
	}
	if _, sound := errors.AsType[*listfile.Change](err); sound {
		return fmt.Errorf("the stored %s list may be read otherwise than by the release that took it; check it and set it again: %w", name, err)
	}
	reading := "as well as it can be"
	if name == api.Forbidden {
		reading = "for the most that each line may mean"
	}
	return fmt.Errorf("the stored %s list would be refused today, and is read %s; mend it and set it again: %w", name, reading, err)
}

// InheritedSettings returns the lists that an earlier release took.
func (s *State) InheritedSettings() (inherited []Setting) {
	for _, setting := range s.Settings {
		if !setting.Version5 {
			inherited = append(inherited, setting)
		}
	}
	return inherited
}
