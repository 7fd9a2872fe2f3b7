package state

import (
	"fmt"
	"strings"
	"testing"

	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
)

func TestWhatAnotherLogAcknowledgedIsAlwaysCounted(t *testing.T) {
	s := New()
	entry := func(seq uint64, site string, second float64) []byte {
		b := agentBatch("ams", seq, 5, at(second))
		r := NewReceipt(b, api.Sender{Clock: at(second)}, at(second))
		r.Site, r.Credential, r.Growth = site, "id", Growth{Flows: 10}
		return BatchEntry(1, r, evidence.Append(nil, b))
	}
	s.Apply(entry(1, "ams", 5000))

	old := appendText(appendText([]byte{version1, byte(kindBatch), entryHeaderSize - 1: 0}, "ams-1"), "ams")
	old = evidence.Append(appendNumbers(old, 0, 7, 4, 5, int64(epoch), 0, 0), agentBatch("ams", 4, 5, epoch))
	b := recorded("ams", 1, epoch)
	oldChunk := ChunkEntry(1, &api.Chunk{IDs: []api.RecordID{{1}}, Batch: evidence.Append(nil, b)}, b, epoch)
	oldChunk[0] = version1

	for name, stray := range map[string][]byte{
		"before its allowance was spent": entry(2, "ams", 0),
		"under another site":             entry(3, "fra", 5000),
		"a batch of version 1":           old,
		"a chunk of version 1":           oldChunk,
	} {
		if s.Holds(EvidenceEntry(9, stray)) {
			t.Errorf("%s is held before it is counted", name)
		}
		if out := s.Apply(EvidenceEntry(9, stray)); !out.Took || out.Ticket != 9 {
			t.Errorf("%s: %+v", name, out)
		}
		if out := s.Apply(EvidenceEntry(9, stray)); out.Took || out.Err != nil || !s.Holds(EvidenceEntry(9, stray)) {
			t.Errorf("%s, again: %+v", name, out)
		}
	}
}

func TestAChunkLosesOnlyTheRecordsThatAreKnown(t *testing.T) {
	b := recorded("ams", 1, epoch)
	hops := []evidence.Hop{{TTL: 1}, {TTL: 2}}
	// In order, these are worth 1, 2, 4 and 8 results.
	b.Traces = []evidence.Trace{{Time: at(2), Hops: hops}}
	b.Probes = []evidence.Probes{{Time: at(1), Sent: 1}, {Time: at(2), Sent: 4}, {Time: at(3), Sent: 8}}
	ids := []api.RecordID{{1}, {2}, {3}, {4}}
	entry := ChunkEntry(1, &api.Chunk{IDs: ids, Batch: evidence.Append(nil, b)}, b, epoch)
	for known := uint64(1); known < 16; known++ {
		s := New()
		for i, id := range ids {
			if known>>i&1 == 1 {
				s.Imports.add(id)
			}
		}
		rest, err := ChunkWithout(2, entry, s.Apply(entry).Known, epoch)
		if rest != nil {
			s.Apply(rest)
		}
		if got := s.Totals.Results; err != nil || got != 15-known || len(s.Apply(entry).Known) != len(ids) {
			t.Errorf("with %04b known, %d more results were counted: %v", known, got, err)
		}
	}
}

// forbid sets the do-not-probe list to one host, by a command with the given ticket.
func (s *State) forbid(c Command, ticket Ticket, host byte) {
	c.Subject, c.After = ListSubject(api.Forbidden), s.Commands
	s.Apply(c.Entry(NewUpload(uint64(ticket), api.Forbidden, fmt.Append(nil, "192.0.2.", host)).Entry(ticket, 0)))
}

// history has a command for each digit, which names it. Equal digits modulo 5 set equal lists.
// A leading "e" is a list that an earlier release saved.
func history(commands string) *State {
	s := New()
	for _, c := range commands {
		if c == 'e' {
			s.Apply(NewUpload(100, api.Forbidden, []byte("192.0.2.100")).Entry(100, 0))
		} else {
			s.forbid(Command{}, Ticket(c), byte(c-'0')%5)
		}
	}
	return s
}

func TestAStrayListHoldsOnlyIfItDescendsFromTheClusters(t *testing.T) {
	for _, c := range []struct {
		own, strays, want string
		told              bool
	}{
		{"", "1", "1", false},
		{"1", "123", "3", false},
		{"123", "12", "3", false},
		{"12", "13", "2", true},
		{"1", "2", "1", true},
		{"12", "17", "2", false},
		{"1", "12 123", "3", false},
		{"1", "123 12", "3", true},
		{"1", "126 12", "1", true},
		{"1", "12 13", "2", true},
		{"e", "e1", "1", false},
		{"e", "1", "e", true},
		{"e1", "e", "1", false},
		{"", "e", "e", false},
		{"", "e e1", "1", false},
	} {
		// No clock has a say, however far apart the histories' times are.
		for _, ahead := range []float64{-3600, 3600} {
			own, told := history(c.own), false
			own.Apply(CutEntry(epoch))
			for i, commands := range strings.Fields(c.strays) {
				stray := history(commands)
				stray.Apply(CutEntry(at(ahead)))
				command, objection := own.StrayList(stray, api.Forbidden)
				if told = told || objection != nil; command != nil {
					own.Apply(command.Entry(NewUpload(uint64(i), api.Forbidden, must(stray.Setting(api.Forbidden).Text())).Entry(Ticket(200+i), 0)))
				}
			}
			got, want := must(own.Setting(api.Forbidden).Text()), must(history(c.want).Setting(api.Forbidden).Text())
			if string(got) != string(want) || told != c.told {
				t.Errorf("%+v: the list is %s, not %s; told: %v", c, got, want, told)
			}
		}
	}
}

func TestAStrayListWithNoAuthorMayOnlyForbidMoreIfAnyoneWasRevokedSince(t *testing.T) {
	for _, c := range []struct {
		name        api.Setting
		own, theirs string
		holds       bool
	}{
		{api.Forbidden, "", "192.0.2.1", true},
		{api.Forbidden, "192.0.2.0/24", "192.0.2.0/25 192.0.2.128/25 198.51.100.1", true},
		{api.Forbidden, "192.0.2.0/24", "192.0.2.0/25 198.51.100.0/24", false},
		{api.Forbidden, "192.0.2.0/24", "# none", false},
		{api.Targets, "", "192.0.2.1", false},
	} {
		own, stray := New(), New()
		set := func(s *State, ticket Ticket, text string) {
			entry := NewUpload(uint64(ticket), c.name, []byte(text)).Entry(ticket, 0)
			entry[0] = version3 - 1
			s.Apply(entry)
		}
		if c.own != "" {
			set(own, 101, c.own)
			set(stray, 101, c.own)
		}
		set(stray, 102, c.theirs)
		if command, _ := own.StrayList(stray, c.name); command == nil {
			t.Fatalf("%+v: it stays out with nobody revoked", c)
		}
		own.Apply(must(ChangeEntry(1, Change{Revoke: "ex"})))
		if command, objection := own.StrayList(stray, c.name); (command != nil) != c.holds || (objection == nil) != c.holds {
			t.Errorf("%+v: %+v, %v", c, command, objection)
		}
	}
}

func TestASiteThatAnEarlierReleaseRetiredStaysRetiredAfterASalvage(t *testing.T) {
	own, stray := New(), New()
	for _, site := range []string{"closed", "open"} {
		b := agentBatch(site, 1, 5, epoch)
		r := NewReceipt(b, api.Sender{Clock: epoch}, epoch)
		entry := BatchEntry(1, r, evidence.Append(nil, b))
		stray.Apply(entry)
		own.Apply(EvidenceEntry(2, entry))
	}
	// The stray log has only a batch with no results from this site, and so never listed it.
	empty := agentBatch("dark", 2, 0, epoch)
	empty.Probes = nil
	own.Apply(batchEntry(agentBatch("dark", 1, 5, epoch), api.Sender{Clock: epoch}, epoch))
	own.Apply(batchEntry(empty, api.Sender{Clock: epoch}, epoch))
	stray.Apply(batchEntry(empty, api.Sender{Clock: epoch}, epoch))
	stray.Apply(must(ChangeEntry(3, Change{RetireSite: "closed"})))
	if got := own.StrayRetirements(stray); len(own.Sites) != 3 || len(got) != 1 || got["closed"].Subject == "" {
		t.Errorf("of %v, it retires %v", own.Sites, got)
	}
	own.Apply(must(ChangeEntry(4, Change{Revoke: "ex"})))
	if got := own.StrayRetirements(stray); len(got) != 0 {
		t.Errorf("though their author may be revoked, it retires %v", got)
	}
}
