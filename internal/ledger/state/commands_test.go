package state

import (
	"bufio"
	"bytes"
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
)

func listCommand(s *State, author string, id uint64, text string) []byte {
	command := Command{Author: author, Subject: ListSubject(api.Forbidden), After: s.Commands}
	return command.Entry(NewUpload(id, api.Forbidden, []byte(text)).Entry(Ticket(id), 0))
}

// Commands are given one after the other. Some are lost for now, and any may turn up again at any time.
func TestNoCommandTakesEffectAfterALaterOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, newest := New(), -1
		var given [][]byte
		var texts []string
		for range 120 {
			at := len(given)
			if at > 0 && rapid.Bool().Draw(t, "late") {
				at = rapid.IntRange(0, at-1).Draw(t, "which")
			} else {
				texts = append(texts, fmt.Sprint("192.0.2.", rapid.IntRange(1, 3).Draw(t, "text")))
				if given = append(given, listCommand(s, "", uint64(at+1), texts[at])); rapid.Bool().Draw(t, "held") {
					continue
				}
			}
			fresh := at == len(given)-1 && !s.Overtaken(must2(readCommand(given[at][entryHeaderSize:])))
			out := s.Apply(given[at])
			switch {
			case out.Err == nil && at < newest, out.Err != nil && (fresh || at == newest):
				t.Fatalf("command %d, after %d: %v", at, newest, out.Err)
			case out.Err == nil:
				newest = at
			}
			if got := string(must(s.Setting(api.Forbidden).Text())); newest >= 0 && got != texts[newest] {
				t.Fatalf("the list is %q, and the newest command set %q", got, texts[newest])
			}
			if rapid.IntRange(0, 30).Draw(t, "restart") == 0 {
				var saved bytes.Buffer
				must(0, s.Snapshot()(&saved))
				s = must(Load(bufio.NewReader(&saved)))
			}
		}
	})
}

func must2(c Command, _ []byte, err error) Command { return must(c, err) }

func TestASiteThatReturnsIsNotRetiredByALateRepeat(t *testing.T) {
	s := New()
	s.Apply(batchEntry(agentBatch("ams", 1, 1, epoch), api.Sender{Clock: epoch}, epoch))
	retire := Command{Subject: "site ams"}.Entry(must(ChangeEntry(3, Change{RetireSite: "ams"})))
	if out := s.Apply(retire); out.Err != nil || len(s.Sites) != 0 {
		t.Fatalf("%+v", out)
	}
	s.Apply(batchEntry(agentBatch("ams", 2, 1, epoch), api.Sender{Clock: epoch}, epoch))
	if out := s.Apply(retire); out.Err != nil || len(s.Sites) != 1 {
		t.Errorf("%d sites are left: %+v", len(s.Sites), out)
	}
}

func TestACommandDiesWithItsAuthorsCredential(t *testing.T) {
	s := New()
	entry := listCommand(s, "ex", 1, "192.0.2.1")
	s.Apply(must(ChangeEntry(3, Change{Revoke: "ex"})))
	if out := s.Apply(entry); out.Err == nil || len(must(s.Setting(api.Forbidden).Text())) != 0 {
		t.Errorf("%+v", out)
	}
}

func TestEvidenceCountsOnlyIfItIsLoggedBeforeItsSendersRevocation(t *testing.T) {
	sent := func(n byte) [][]byte {
		b := recorded("ams", 1, epoch)
		return [][]byte{
			SentBy("ex", batchEntry(agentBatch("ams", uint64(n), 1, epoch), api.Sender{Clock: epoch}, epoch)),
			SentBy("ex", ChunkEntry(1, &api.Chunk{IDs: []api.RecordID{{n}}, Batch: evidence.Append(nil, b)}, b, epoch)),
		}
	}
	s, other, revoke := New(), New(), must(ChangeEntry(3, Change{Revoke: "ex"}))
	for _, entry := range sent(1) {
		if out := s.Apply(entry); !out.Took || out.Ticket != 1 || out.Work.Batch == nil {
			t.Errorf("before the revocation: %+v", out)
		}
	}
	s.Apply(revoke)
	other.Apply(revoke)
	for _, entry := range sent(2) {
		if out := s.Apply(entry); out.Err == nil || s.StrayEvidence(2, entry) != nil {
			t.Errorf("after the revocation, it is counted or salvaged: %+v", out)
		}
	}
	for _, entry := range sent(1) {
		other.Apply(s.StrayEvidence(2, entry))
	}
	if s.Totals.Batches != 2 || other.Totals != s.Totals || s.Commands != 0 {
		t.Errorf("%+v are counted, with %d commands, and %+v salvaged", s.Totals, s.Commands, other.Totals)
	}
}
