package state

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// EvidenceEntry copies an entry from another log under a new ticket, or returns nil if it holds no evidence.
// That log may be of an earlier version, and has acknowledged the evidence, so no allowance may refuse it now.
func EvidenceEntry(ticket Ticket, entry []byte) []byte {
	if len(entry) < entryHeaderSize {
		return nil
	}
	switch body := entry[entryHeaderSize:]; kind(entry[1]) {
	case kindChunk:
		return slices.Concat(newEntry(kindChunk, ticket, 0), body)
	case kindBatch:
		var r Receipt
		in := readEntry(body)
		if entry[0] == version1 {
			r = in.receiptHead()
		} else {
			r, _ = in.receipt()
		}
		// It was received by another cluster's clock, so it says nothing of its agent's.
		r.Growth, r.Credential, r.Backlog, r.Current = Growth{}, "", true, false
		return BatchEntry(ticket, r, in.Rest())
	}
	return nil
}

// Holds reports whether all of an EvidenceEntry is counted, so that it need not be logged again.
func (s *State) Holds(entry []byte) bool {
	if kind(entry[1]) == kindChunk {
		chunk, err := chunkOf(entry)
		return err == nil && len(s.Known(&chunk)) == len(chunk.IDs)
	}
	r, _ := readEntry(entry[entryHeaderSize:]).receipt()
	return s.Counted(r.ID)
}

func chunkOf(entry []byte) (api.Chunk, error) {
	in := readEntry(entry[entryHeaderSize:])
	in.Varint()
	for range in.count() {
		in.text()
		in.Varint()
	}
	return api.ParseChunk(in.Rest())
}

// ChunkWithout returns a chunk's entry less the records at the given rising places, or nil if that leaves none.
func ChunkWithout(ticket Ticket, entry []byte, known []int, now clock.Time) ([]byte, error) {
	chunk, err := chunkOf(entry)
	if err != nil || len(known) == len(chunk.IDs) {
		return nil, err
	}
	var all evidence.Batch
	if err := evidence.Decode(chunk.Batch, &all); err != nil {
		return nil, err
	}
	if len(all.Traces)+len(all.Probes) != len(chunk.IDs) {
		return nil, errors.New("the chunk does not have one id for each record")
	}
	var ids []api.RecordID
	rest := evidence.Batch{Recorded: true}
	used := map[evidence.Ref]bool{}
	// The ids are in order of time, and a trace comes before the probes of its instant.
	for i, id := range chunk.IDs {
		_, drop := slices.BinarySearch(known, i)
		if len(all.Probes) == 0 || len(all.Traces) > 0 && all.Traces[0].Time <= all.Probes[0].Time {
			if !drop {
				rest.Traces, used[all.Traces[0].Flow] = append(rest.Traces, all.Traces[0]), true
			}
			all.Traces = all.Traces[1:]
		} else {
			if !drop {
				rest.Probes, used[all.Probes[0].Flow] = append(rest.Probes, all.Probes[0]), true
			}
			all.Probes = all.Probes[1:]
		}
		if !drop {
			ids = append(ids, id)
		}
	}
	rest.Flows = slices.DeleteFunc(all.Flows, func(f evidence.FlowDef) bool { return !used[f.Ref] })
	return ChunkEntry(ticket, &api.Chunk{IDs: ids, Batch: evidence.Append(nil, &rest)}, &rest, now), nil
}

// Revocation returns the change in an entry. Its Revoke is "" if the entry revokes nothing.
func Revocation(entry []byte) (c Change) {
	if len(entry) < entryHeaderSize || kind(entry[1]) != kindChange || json.Unmarshal(entry[entryHeaderSize:], &c) != nil {
		return Change{}
	}
	return c
}

// Revokes reports whether an entry revokes a credential.
func Revokes(entry []byte, id string) bool { return id != "" && Revocation(entry).Revoke == id }

func revocationSubject(id string) string { return "the revocation of " + id }

// RevocationOf returns the change that revoked a credential.
func (s *State) RevocationOf(id string) Change {
	first := s.Overwrites[revocationSubject(id)]
	return Change{Revoke: id, By: first.Author, Given: first.Time}
}

// Unauthorized reports that the author of another history's revocation had been revoked here before giving it.
func (s *State) Unauthorized(c Change) bool {
	return s.Revoked[c.By] && s.RevocationOf(c.By).Given < c.Given
}

// Lists names the settings that have been set.
func (s *State) Lists() []api.Setting { return slices.Sorted(maps.Keys(s.Settings)) }

// StrayList judges a list of another history, which the given node held. It returns the command that
// puts it in force here, or why it must stay out, or neither if it is in force already.
func (s *State) StrayList(stray *State, name api.Setting, node string) (_ *Command, objection error) {
	subject := ListSubject(name)
	own, theirs := s.Overwrites[subject], stray.Overwrites[subject]
	// Both histories have measured this node's clock, which shows if that one ran ahead.
	theirs.Time = theirs.Time.Add(-max(s.ClockOffsets[node]-stray.ClockOffsets[node], 0))
	switch {
	case theirs.Number == 0:
		objection = errors.New("an earlier version saved it, and not who set it or when")
	case s.Revoked[theirs.Author]:
		objection = errors.New("its author is revoked")
	case own.Time > theirs.Time || own.Time == theirs.Time && own.Number >= theirs.Number:
		objection = errors.New("the cluster has changed that list since")
	default:
		// Even the same text is set again, or a list from between the two would pass for later.
		return &Command{Author: theirs.Author, Subject: subject, After: s.Commands, Given: theirs.Time}, nil
	}
	if bytes.Equal(s.Settings[name].Packed, stray.Settings[name].Packed) {
		return nil, nil
	}
	return nil, objection
}
