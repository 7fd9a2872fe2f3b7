package state

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"sort"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// recordSet holds the id of every imported record. An id's first two bytes pick a
// bucket, and the rest is kept there in order, as bytes that a checkpoint copies in one move.
type recordSet map[uint16][]byte

const keptOfID = len(api.RecordID{}) - 2

func bucketOf(id api.RecordID) uint16 { return binary.LittleEndian.Uint16(id[:]) }

// find returns an id's bucket, and the offset at which it is or belongs.
func (s recordSet) find(id api.RecordID) (bucket uint16, offset int, found bool) {
	bucket = bucketOf(id)
	kept := s[bucket]
	i, found := sort.Find(len(kept)/keptOfID, func(i int) int { return bytes.Compare(id[2:], kept[i*keptOfID:][:keptOfID]) })
	return bucket, i * keptOfID, found
}

func (s recordSet) add(id api.RecordID) {
	bucket, offset, _ := s.find(id)
	s[bucket] = slices.Insert(s[bucket], offset, id[2:]...)
}

// Known returns the places of a chunk's records that are saved. They stay so.
func (s *State) Known(c *api.Chunk) (places []int) {
	for i, id := range c.IDs {
		if _, _, found := s.Imports.find(id); found {
			places = append(places, i)
		}
	}
	return places
}

// OfImport returns a ticket that also names the run of an import, in its upper half.
func (t Ticket) OfImport(run uint32) Ticket { return Ticket(run)<<32 | Ticket(uint32(t)) }

// savedID is kept among the records' ids, to tell which run saved a chunk.
func savedID(ticket Ticket, c *api.Chunk) (id api.RecordID) {
	sum := sha256.Sum256(appendNumbers(slices.Clone(c.IDs[0][:]), int64(ticket>>32)))
	return api.RecordID(sum[:len(id)])
}

// SavedBy reports whether the run that a ticket names has saved the chunk.
func (s *State) SavedBy(ticket Ticket, c *api.Chunk) bool {
	_, _, found := s.Imports.find(savedID(ticket, c))
	return found
}

// maxBucket bounds the set at 2 GiB. Ids are hashes, so the first bucket fills at about 250 million.
const maxBucket = 4096

// RoomFor refuses new records once too many are remembered. To forget one would let it count twice.
func (s *State) RoomFor(c *api.Chunk) error {
	for _, id := range c.IDs {
		if len(s.Imports[bucketOf(id)]) >= maxBucket*keptOfID {
			return api.Errorf(api.TooLarge, "this cluster has reached its limit of about 250 million imported records; give further files to analyze, or to another cluster")
		}
	}
	return nil
}

// ChunkEntry saves an import's chunk, given its decoded batch and the cluster time.
func ChunkEntry(ticket Ticket, c *api.Chunk, b *evidence.Batch, now clock.Time) []byte {
	newest := recentSites(b, now)
	entry := newEntry(kindChunk, ticket, len(c.Batch)+len(api.RecordID{})*len(c.IDs))
	entry = appendNumbers(entry, int64(b.Results()), int64(len(newest)))
	for _, site := range slices.Sorted(maps.Keys(newest)) {
		entry = appendNumbers(appendText(entry, site), int64(newest[site]))
	}
	return c.Append(entry)
}

// recentSites returns the time of each site's newest result, leaving out results
// that are too old or too new to say anything about the present.
func recentSites(b *evidence.Batch, now clock.Time) map[string]clock.Time {
	siteOf := make(map[evidence.Ref]string, len(b.Flows))
	for i := range b.Flows {
		siteOf[b.Flows[i].Ref] = b.Flows[i].Site
	}
	newest := map[string]clock.Time{}
	eachResult(b, func(flow evidence.Ref, at clock.Time) {
		if at, ok := credible(at, now); ok && now.Sub(at) <= recordedSiteLife {
			newest[siteOf[flow]] = max(newest[siteOf[flow]], at)
		}
	})
	return newest
}

func (s *State) applyChunk(ticket Ticket, body []byte) Outcome {
	in := readEntry(body)
	results := uint64(in.Varint())
	sites := make([]SiteTime, in.count())
	for i := range sites {
		sites[i] = SiteTime{Site: in.text(), Newest: clock.Time(in.Varint())}
	}
	c, err := api.ParseChunk(in.Rest())
	if err != nil {
		return Outcome{Err: err}
	}
	if known := s.Known(&c); known != nil {
		return Outcome{Known: known}
	}
	for _, id := range c.IDs {
		s.Imports.add(id)
	}
	if !s.beforeVersion5() {
		s.Imports.add(savedID(ticket, &c))
	}
	s.count(results, c.Batch)
	fleet := s.hasFleet() && !s.beforeVersion3()
	for _, site := range sites {
		before := site.Newest.Add(-recordedSiteLife) // Nothing says how far back a file goes.
		if known := s.Sites[site.Site]; known != nil && !known.Live && known.Newest <= site.Newest {
			before = known.Newest
		}
		s.noteEvidence(site.Newest, before)
		if s.noteSite(site.Site, site.Newest, false); !fleet {
			s.noteTargets(site.Newest)
		}
	}
	return Outcome{Took: true, Work: Work{Batch: c.Batch}}
}
