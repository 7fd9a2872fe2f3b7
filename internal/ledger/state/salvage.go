package state

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// StrayEvidence is EvidenceEntry for an entry of the log that built s. It leaves out what that log refused as a revoked sender's.
func (s *State) StrayEvidence(ticket Ticket, entry []byte) []byte {
	if len(entry) < entryHeaderSize || kind(entry[1]) != kindCommand {
		return EvidenceEntry(ticket, entry)
	}
	c, inner, err := readCommand(entry[entryHeaderSize:])
	if entry = EvidenceEntry(ticket, inner); err != nil || entry == nil || s.Revoked[c.Author] && !s.Holds(entry) {
		return nil
	}
	return entry
}

// EvidenceEntry copies an entry from another log under a new ticket, or returns nil if it holds no evidence.
// That log may be of an earlier version, and has acknowledged the evidence, so no allowance or revocation may refuse it now.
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
		r.Growth, r.Credential, r.Backlog, r.Current, r.Salvaged = Growth{}, "", true, false, true
		return BatchEntry(ticket, r, in.Rest())
	}
	return nil
}

// Reopening takes the Salvaged mark off an EvidenceEntry if its site came back, in that history, after its last retirement in this one.
func (s *State) Reopening(stray *State, entry []byte) []byte {
	if kind(entry[1]) != kindBatch {
		return entry
	}
	in := readEntry(entry[entryHeaderSize:])
	r, _ := in.receipt()
	site := r.Site
	if agent := stray.Agents[r.ID.Agent]; agent != nil {
		site = cmp.Or(site, agent.Site)
	}
	own := s.lineage(SiteSubject(site))
	if len(own) == 0 || stray.Sites[site] == nil || !slices.Contains(stray.lineage(SiteSubject(site)), own[len(own)-1]) {
		return entry
	}
	r.Salvaged = false
	return BatchEntry(ticketOf(entry), r, in.Rest())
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
func Revocation(entry []byte) Change { return changeIn(entry) }

// Revokes reports whether an entry revokes a credential.
func Revokes(entry []byte, id string) bool { return id != "" && Revocation(entry).Revoke == id }

// RevocationOf returns the change that revoked a credential.
func (s *State) RevocationOf(id string) Change {
	r := s.Revokers[id]
	return Change{Revoke: id, By: r.By, Given: r.Given, Uptime: r.Uptime}
}

// StrayRevocation dates another history's revocation by the uptime of the machine that salvages it, and reports whether it holds:
// its author is not revoked here, or surely was not yet. One that cannot be dated may have been given at any time, and is dated first.
func (s *State) StrayRevocation(c Change, now clock.Time, uptime Uptime) (_ Change, holds bool) {
	own := s.RevocationOf(c.By)
	age, dated := uptime.Since(c.Uptime)
	if c.Given = min(c.Given, 1); dated {
		c.Given = now.Add(age/slewDivisor - age) // Cluster time may have run slow since.
	}
	if _, before := own.Uptime.Since(c.Uptime); before || !s.Revoked[c.By] {
		return c, true
	}
	_, after := c.Uptime.Since(own.Uptime)
	return c, !after && dated && c.Given < own.Given
}

// Lists names the settings that have been set.
func (s *State) Lists() []api.Setting { return slices.Sorted(maps.Keys(s.Settings)) }

// StrayList judges a list of another history by descent, since the two share no clock. It returns the command
// that puts it in force here, or why it must stay out, or neither if it is in force already or was replaced.
func (s *State) StrayList(stray *State, name api.Setting) (_ *Command, objection error) {
	subject := ListSubject(name)
	own, theirs, author := s.lineage(subject), stray.lineage(subject), stray.Overwrites[subject].Author
	newest := theirs[len(theirs)-1]
	ownIsEarlier, theirsIsEarlier := s.Overwrites[subject].Number == 0, stray.Overwrites[subject].Number == 0
	switch {
	case slices.Contains(own, newest), theirsIsEarlier && s.hadEarlierLists(stray):
		return nil, nil
	case s.Revoked[author]:
		objection = errors.New("its author is revoked")
	case theirsIsEarlier && s.revokedSince(stray) && !s.onlyForbidsMore(stray, name):
		objection = errors.New("an earlier version saved it without its author, who may be revoked")
	case own != nil && !slices.Contains(theirs, own[len(own)-1]) && (!ownIsEarlier || !stray.hadEarlierLists(s)):
		objection = errors.New("nothing shows that it was set on top of the cluster's list, so either may be the later")
	default:
		// Even the same text is set again, or a list from between the two would pass for later.
		return &Command{Author: author, Subject: subject, After: s.Commands, Origin: newest}, nil
	}
	if bytes.Equal(s.Settings[name].Packed, stray.Settings[name].Packed) {
		return nil, nil
	}
	return nil, objection
}

// revokedSince reports whether anyone whom another history trusted is revoked here.
func (s *State) revokedSince(stray *State) bool {
	return slices.ContainsFunc(s.Revocations(), func(id string) bool { return !stray.Revoked[id] })
}

// StrayRetirements returns, by site, the commands that retire here what another history has
// retired. A site that has sent this history anything later stays.
func (s *State) StrayRetirements(stray *State) map[string]Command {
	commands := map[string]Command{}
	// An earlier release kept no record of a retirement, or of its author. It left the site's agents.
	manned := map[string]bool{}
	if !s.revokedSince(stray) {
		for _, agent := range stray.Agents {
			manned[agent.Site] = manned[agent.Site] || agent.Newest != 0 // Only results make a site active.
		}
	}
	for name, site := range s.Sites {
		subject := SiteSubject(name)
		if last, retired := stray.Overwrites[subject]; (retired || manned[name]) && site.Live && stray.Sites[name] == nil && !s.Revoked[last.Author] {
			commands[name] = Command{Author: last.Author, Subject: subject, After: s.Commands}
		}
	}
	maps.DeleteFunc(commands, func(site string, _ Command) bool {
		return slices.ContainsFunc(s.lastBatches(site), func(id evidence.BatchID) bool { return !stray.hasHeard(id) })
	})
	return commands
}
