package state

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/gob"
	"hash/crc32"
	"slices"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

// Nodes that upgrade from version 1 hold checkpoints from different places in the log.
// To end in one state, they apply its entries by its rules, and show its batches to no
// engine. At the first later entry, all start a new engine and take over the verdicts.

const (
	version1         = 1
	version3         = 3
	version4         = 4
	version5         = 5
	version7         = 7
	version1SiteLife = 24 * time.Hour
	version1Ring     = 2048
)

func (s *State) upgrading() bool { return s.Version == version1 }

// beforeVersion5 reports whether the entry being applied is older than the rules of that version. No rule that its
// release lacked may apply to an entry: it may have been acknowledged, and other nodes have it in their checkpoints.
func (s *State) beforeVersion5() bool { return s.Version < version5 }

// BeforeHistory reports whether the release that wrote the last entry kept no history.
func (s *State) BeforeHistory() bool { return s.beforeVersion5() }

// beforeVersion7 is beforeVersion5 for the rules that came with version 7.
func (s *State) beforeVersion7() bool { return s.Version < version7 }

// beforeVersion3 is beforeVersion5 for the rules that came with version 3.
func (s *State) beforeVersion3() bool { return s.Version < version3 }

// replayedSite is a verdict's site by the rule of the entry's version. Version 3 gave one wherever the place lay,
// and the others before version 5 let a name keep the one that it had as unnamed harm.
func (s *State) replayedSite(v, old *verdict.Verdict) string {
	if !s.beforeVersion5() || s.upgrading() || v.Evidence == nil {
		return v.Site
	}
	if s.Version != version3 {
		return v.SoleSite(cmp.Or(old, new(verdict.Verdict)))
	}
	if e := v.Evidence; e.Site == "" && !e.BetweenSites && len(e.Sites) == 1 && (v.Impact == nil || v.Impact.Sites <= 1) {
		return e.Sites[0]
	}
	return v.Evidence.Site
}

// upgrade runs before the first entry of a later version.
func (s *State) upgrade() *Heritage {
	s.Upgraded = s.LastCut
	if targets, listed := s.Settings[api.Targets]; listed {
		targets.Version1 = true
		s.TargetsProbed, s.Settings[api.Targets] = s.LastCut, targets
	}
	for _, agent := range s.Agents {
		for _, inc := range agent.Incarnations {
			inc.Unmapped = true
		}
	}
	s.dateVersion1Ends()
	h := s.Bequeath(0)
	for _, v := range s.Changes {
		h.Generation = max(h.Generation, generationOf(v.ID)+1)
	}
	return h
}

// dateVersion1Ends ends each cleared verdict when it was cleared, since version 1 kept no end.
// It copies the lists, which readers may hold.
func (s *State) dateVersion1Ends() {
	cleared := map[string]clock.Time{}
	for _, list := range []*[]verdict.Verdict{&s.Changes, &s.Past, &s.Committed.Verdicts} {
		*list = slices.Clone(*list)
		for i := range *list {
			if v := &(*list)[i]; v.State == verdict.Cleared {
				if list == &s.Changes {
					cleared[v.ID] = v.Watermark
				}
				v.Ended = cleared[v.ID]
			}
		}
	}
}

func (s *State) applyVersion1Batch(body []byte) Outcome {
	in := readEntry(body)
	r := in.receiptHead()
	if in.Err() != nil || s.Counted(r.ID) {
		return Outcome{Err: in.Err()}
	}
	agent, inc := s.add(&r, digestOfBatch(in.Rest()), in.Rest())
	if r.Sent != 0 && (!r.Backlog || !inc.Offset.Known) {
		inc.Offset.sample(r.Received.Sub(r.Sent), r.Received)
	}
	newest, dated := credible(r.Newest.Add(inc.Offset.Applied), r.Received)
	if !r.Backlog {
		agent.Offset = inc.Offset.Applied
	}
	s.noteAgent(agent, &r, newest, dated && r.Results > 0)
	return Outcome{Took: true, Work: Work{Batch: in.Rest()}}
}

// version1Data is what a checkpoint of version 1 holds that data does not.
type version1Data struct {
	Agents map[string]struct {
		// Recent lists the incarnations that have digests, the longest silent first.
		Recent       []uint64
		Incarnations map[uint64]struct {
			// Digests is a ring of CRCs, indexed by sequence number.
			Digests []byte
		}
	}
}

// copying keeps what gob reads. It stays a ByteReader, so that gob reads no further.
type copying struct {
	*bufio.Reader
	copied bytes.Buffer
}

func (c *copying) Read(p []byte) (int, error) {
	n, err := c.Reader.Read(p)
	c.copied.Write(p[:n])
	return n, err
}

func (s *State) restoreVersion1(r *bufio.Reader) error {
	var old version1Data
	twice := &copying{Reader: r}
	if err := gob.NewDecoder(twice).Decode(&s.data); err != nil {
		return err
	}
	if err := gob.NewDecoder(&twice.copied).Decode(&old); err != nil {
		return err
	}
	s.Version = version1
	for name, agent := range s.Agents {
		for _, inc := range agent.Incarnations {
			agent.Runs += len(inc.Counted)
		}
		for _, start := range old.Agents[name].Recent {
			counted, ring := agent.Incarnations[start].Counted, old.Agents[name].Incarnations[start].Digests
			last := counted[len(counted)-1].Last
			for back := min(last, version1Ring); back > 0; back-- {
				id := evidence.BatchID{Incarnation: start, Seq: last - (back - 1)}
				if place := 4 * int(id.Seq%version1Ring); counted.has(id.Seq) && place < len(ring) {
					agent.Digests = binary.LittleEndian.AppendUint64(agent.Digests, version1Digest(id, binary.LittleEndian.Uint32(ring[place:])))
				}
			}
		}
	}
	return nil
}

// version1Digest stands for a batch of which version 1 kept only a CRC.
func version1Digest(id evidence.BatchID, crc uint32) uint64 {
	return digestOfBatch(appendNumbers(nil, int64(id.Incarnation), int64(id.Seq), int64(crc)))
}

func (d digests) hasVersion1(id evidence.BatchID, encoded []byte) bool {
	return d.has(version1Digest(id, max(1, crc32.Checksum(encoded, castagnoli))))
}
