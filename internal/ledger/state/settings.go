package state

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"

	"hopscope/internal/model/api"
	"hopscope/internal/model/maintenance"
)

const (
	// A setting travels in parts, so that a long list holds up no batch.
	settingPartBytes = 512 << 10
	recentUploads    = 16
	// A list of over longListBytes ends in an empty part. Nodes read it before that puts it in force, so no shard waits for it.
	// A shorter one is read in under 0.1 s.
	longListBytes = 256 << 10
)

// Neither constructor can fail with these options.
var (
	packer, _   = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithZeroFrames(true))
	unpacker, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(api.MaxSettingBytes))
)

// Setting is a list file, as its operator wrote it.
type Setting struct {
	Name   api.Setting
	Packed []byte
	// Version1 is set on the targets that a log of that version took.
	Version1 bool
	// Version5 is set on a list that a log of that version, or a later one, took.
	Version5 bool
}

// Equal reports whether two settings have one text, which is read by the same rules.
func (s Setting) Equal(other Setting) bool {
	return s.Version1 == other.Version1 && s.Version5 == other.Version5 && bytes.Equal(s.Packed, other.Packed)
}

// Text returns the file. It is empty if the setting was never set.
func (s Setting) Text() ([]byte, error) {
	text, err := unpacker.DecodeAll(s.Packed, nil)
	if err != nil {
		return nil, fmt.Errorf("unpack the %s setting: %w", s.Name, err)
	}
	return text, nil
}

// Setting returns the setting in force.
func (s *State) Setting(name api.Setting) Setting {
	setting := s.Settings[name]
	setting.Name = name
	return setting
}

// Upload replaces a setting through entries that must be applied in order. The
// setting changes with the last of them.
type Upload struct {
	kind  kind
	id    uint64
	name  api.Setting
	parts [][]byte
}

// NewUpload prepares text that has passed CheckSetting. The id must be unique.
func NewUpload(id uint64, name api.Setting, text []byte) Upload {
	u := Upload{kindSettingPart, id, name, slices.Collect(slices.Chunk(packer.EncodeAll(text, nil), settingPartBytes))}
	// What is forbidden must hold at once.
	if len(text) > longListBytes && name != api.Forbidden {
		u.parts = append(u.parts, nil)
	}
	return u
}

// UploadOf is NewUpload for the text of this history's list, which is to mean the same in another.
func (s *State) UploadOf(id uint64, name api.Setting, text []byte) Upload {
	u := NewUpload(id, name, text)
	if !s.Settings[name].Version5 {
		u.kind = kindInheritedPart
	}
	return u
}

// Awaits returns the list, if it should be read before this part is sent.
func (u Upload) Awaits(part int) (_ Setting, waits bool) {
	if len(u.parts[part]) > 0 {
		return Setting{}, false
	}
	return Setting{Name: u.name, Packed: slices.Concat(u.parts...), Version5: u.kind == kindSettingPart}, true
}

// Parts is the number of entries.
func (u Upload) Parts() int { return len(u.parts) }

// Entry returns one of the entries.
func (u Upload) Entry(ticket Ticket, part int) []byte {
	entry := appendText(newEntry(u.kind, ticket, len(u.parts[part])), string(u.name))
	return append(appendNumbers(entry, int64(u.id), int64(part), int64(len(u.parts))), u.parts[part]...)
}

// upload is remembered for a while after it ends, so that a repeat of it gets the same answer.
type upload struct {
	ID     int64
	Next   int64
	Packed []byte
}

// uploads keeps those of earlier releases apart, since nothing else tells how their lists descend.
func (s *State) uploads() *[]*upload {
	if s.beforeVersion3() {
		return &s.Uploads
	}
	for _, u := range s.Uploads {
		u.Packed = nil // It can no longer be finished.
	}
	return &s.LaterUploads
}

// hadEarlierLists reports that this history has had every list that earlier releases saved in the other.
func (s *State) hadEarlierLists(other *State) bool {
	theirs := other.Uploads
	if len(theirs) == 0 {
		return false
	}
	shared := 1 + slices.IndexFunc(s.Uploads, func(u *upload) bool { return u.ID == theirs[len(theirs)-1].ID })
	return shared > 0 && shared <= len(theirs) &&
		slices.EqualFunc(s.Uploads[:shared], theirs[len(theirs)-shared:], func(a, b *upload) bool { return a.ID == b.ID && a.Next >= b.Next })
}

func (s *State) applySettingPart(k kind, body []byte) Outcome {
	in := readEntry(body)
	name, id, part, parts := api.Setting(in.text()), in.Varint(), in.Varint(), in.Varint()
	if in.Err() != nil {
		return Outcome{Err: in.Err()}
	}
	uploads := s.uploads()
	i := slices.IndexFunc(*uploads, func(u *upload) bool { return u.ID == id })
	if i < 0 && part == 0 {
		*uploads = appendBounded(*uploads, &upload{ID: id}, recentUploads)
		i = len(*uploads) - 1
	}
	if i < 0 || part > (*uploads)[i].Next {
		return Outcome{Err: api.Errorf(api.Throttled, "too many settings are being changed at once; try again")}
	}
	u := (*uploads)[i]
	if part < u.Next {
		return Outcome{}
	}
	u.Packed = append(u.Packed, in.Rest()...)
	setting := Setting{Name: name, Packed: u.Packed, Version5: s.Version > version4 && k == kindSettingPart}
	// Only the last part with any text is short.
	if u.Next++; u.Next == parts-1 && len(u.Packed)%settingPartBytes != 0 {
		return Outcome{Took: true, Work: Work{Coming: &setting}}
	} else if u.Next < parts {
		return Outcome{Took: true}
	}
	u.Packed = nil
	if setting.Equal(s.Settings[name]) {
		return Outcome{}
	}
	if name == api.Maintenance {
		text, damage := setting.Text()
		windows, err := maintenance.Read(string(name), bytes.NewReader(text))
		if err = cmp.Or(damage, err); err != nil {
			return Outcome{Err: err}
		}
		before := s.Windows
		if s.Windows = windows; !s.beforeVersion5() {
			s.replan(before)
		}
	}
	s.Settings[name] = setting
	if name == api.Targets && s.TargetsProbed == 0 && !s.upgrading() {
		s.TargetsProbed = max(s.LastCut, 1)
	}
	return Outcome{Took: true, Work: Work{Setting: &setting}}
}
