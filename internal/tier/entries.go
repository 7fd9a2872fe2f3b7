package tier

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"slices"
	"time"

	"hopscope/internal/base/fields"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
)

// The body of a tier entry is a kind, and then a piece of an output or a Command as JSON.
const (
	// kindPlainOutput has no lineage. Only version 2 wrote it.
	kindPlainOutput = iota + 1
	kindCommand
	// kindBareOutput has no counts of probes, and no series. Only version 3 wrote it.
	kindBareOutput
	// kindCountedOutput has no count of results, and no series. Only version 4 wrote it.
	kindCountedOutput
	kindOutput
)

const (
	// pieceBytes keeps a large output, such as the first deal of targets, within an entry.
	pieceBytes = 4 << 20
	// loadMemory is the time over which a shard's load is averaged.
	loadMemory = 30 * time.Second
	// pinFor is how long a copy stays where an operator has put it, whatever the load.
	pinFor = 10 * time.Minute
	// blindFor is how long new shards get to find every fault again. They know nothing, which must not read as health.
	blindFor = 2 * state.StaleAfter
	// relearnFor is the same for a new solver whose site shards have kept the map.
	relearnFor = 20 * time.Second
	// A second restart within retryWithin of the last keeps nothing.
	retryWithin = 5 * time.Minute
)

// AuthorOf is the short name by which outputs know a node.
func AuthorOf(addr string) uint32 { return crc32.ChecksumIEEE([]byte(addr)) }

// Entries offers the book the bytes of an output from one place up to another, or a little further. It returns where they end.
func (b *Book) Entries(o *Output, author uint32, at, upTo int) (entries [][]byte, end int) {
	schemaSum := crc32.ChecksumIEEE(o.Schema)
	var schema []byte
	if b.Schemas[schemaSum] == nil {
		schema = o.Schema
	}
	for at < min(upTo, len(o.Data)) {
		piece := o.Data[at:min(at+pieceBytes, len(o.Data))]
		entry := append(state.TierEntry(0, 64+len(schema)+len(piece)), kindOutput, byte(o.Shard))
		for _, n := range []uint64{
			uint64(o.Generation), o.Seq, uint64(o.Cut), uint64(author), uint64(o.Busy.Microseconds()),
			uint64(o.checksum()), uint64(at), uint64(len(o.Data)), uint64(schemaSum), o.Lineage, o.Results, o.Probes, o.Unplaced,
			uint64(o.SeriesBytes), uint64(len(schema)),
		} {
			entry = binary.AppendUvarint(entry, n)
		}
		entries, at = append(entries, append(append(entry, schema...), piece...)), at+len(piece)
	}
	return entries, at
}

// Holds returns how many bytes the line has of the output that it waits for.
func (l *Line) Holds(o *Output) int {
	if o.Seq != l.Seq+1 || len(l.Partial) == 0 || l.PartialSum != o.checksum() {
		return 0
	}
	return len(l.Partial)
}

func (b *Book) applyEntry(body []byte, s *state.State, it *Item) (took bool, err error) {
	in := fields.NewReader(body)
	switch kind := in.Byte(); kind {
	case kindOutput, kindCountedOutput, kindBareOutput, kindPlainOutput:
		return b.applyOutput(&in, kind, it)
	case kindCommand:
		var c Command
		if err := json.Unmarshal(in.Rest(), &c); err != nil {
			return false, err
		}
		return b.obey(&c, s, it)
	}
	return false, errors.Join(in.Err(), state.ErrNewerEntry)
}

// piece is one entry of an output. Its Data starts at at, of size in all, and its Schema is left out if the book had it.
type piece struct {
	*Output
	author, sum, schemaSum uint32
	busy                   time.Duration
	at, size               uint64
}

func readPiece(in *fields.Reader, kind byte) (p piece) {
	p.Output = &Output{Shard: ID(in.UpTo(Count-1, "shards")), Generation: int(in.Uvarint()), Seq: in.Uvarint(), Cut: clock.Time(in.Uvarint())}
	p.author, p.busy = uint32(in.Uvarint()), time.Duration(in.Uvarint())*time.Microsecond
	p.sum, p.at, p.size, p.schemaSum = uint32(in.Uvarint()), in.Uvarint(), in.Uvarint(), uint32(in.Uvarint())
	if kind != kindPlainOutput {
		p.Lineage = in.Uvarint()
	}
	switch kind {
	case kindCountedOutput:
		p.Probes, p.Unplaced = in.Uvarint(), in.Uvarint()
	case kindOutput:
		p.Results, p.Probes, p.Unplaced = in.Uvarint(), in.Uvarint(), in.Uvarint()
		p.SeriesBytes = in.UpTo(int(p.size), "bytes of series")
	}
	p.Schema = in.Take(in.UpTo(len(in.Rest()), "bytes of types"))
	p.Data = in.Rest()
	return p
}

func (b *Book) applyOutput(in *fields.Reader, kind byte, it *Item) (bool, error) {
	p := readPiece(in, kind)
	if in.Err() != nil {
		return false, in.Err()
	}
	o := p.Output
	if len(o.Schema) > 0 && b.Schemas[p.schemaSum] == nil {
		if b.Schemas == nil {
			b.Schemas = map[uint32][]byte{}
		}
		b.Schemas[p.schemaSum] = slices.Clone(o.Schema)
	}
	line := &b.Shards[o.Shard]
	// This is the fence.
	if o.Schema = b.Schemas[p.schemaSum]; o.Schema == nil || o.Generation != b.Generation || o.Seq != line.Seq+1 || o.Seq > b.Cuts || o.Seq > 1 && !line.Leads(o) {
		return false, nil
	}
	if uint64(len(o.Data)) < p.size {
		if p.at == 0 && p.sum != line.PartialSum {
			line.Partial, line.PartialSum = nil, p.sum
		}
		if p.sum == line.PartialSum && p.at == uint64(len(line.Partial)) {
			line.Partial = append(line.Partial, o.Data...)
		}
		if o.Data = line.Partial; p.sum != line.PartialSum || uint64(len(o.Data)) < p.size {
			return false, nil
		}
	}
	if span := o.Cut.Sub(line.Cut); line.Cut != 0 && span > 0 {
		line.Cores += (p.busy.Seconds()/span.Seconds() - line.Cores) * min(1, span.Seconds()/loadMemory.Seconds())
	}
	// One long output may be a pause of its node.
	line.Usual += (min(p.busy, 2*line.Usual+state.CutInterval) - line.Usual) / 4
	b.Busy, line.Slowest = b.Busy+p.busy, max(p.busy, line.Slowest-line.Slowest/16)
	line.Seq, line.Cut, line.Author, line.Lineage, line.Partial = o.Seq, o.Cut, p.author, o.Lineage, nil
	line.Results, line.Probes, line.Unplaced = o.Results, o.Probes, o.Unplaced
	if it.Output, it.For = o, it.For|1<<o.Shard|1<<Solver; o.Shard == Solver {
		it.For = everyShard
	}
	return true, nil
}

// Command changes the book. One field is set.
type Command struct {
	Presence  *Presence  `json:"presence,omitempty"`
	Placement *Placement `json:"placement,omitempty"`
	Move      *Move      `json:"move,omitempty"`
	// Disputed is a shard of which a copy has not reproduced the log, and Differed the same once one of the two is given up.
	Disputed *ID `json:"disputed,omitempty"`
	Differed *ID `json:"differed,omitempty"`
	// Restart is the generation to start, since some shard has no sound copy left.
	Restart int `json:"restart,omitempty"`
	// Lost goes with Restart, and has those shards. If it is empty, all are taken to be.
	Lost Set `json:"lost,omitempty"`
	// Handover is the generation to start, since all that is left of some shard is astray.
	Handover int `json:"handover,omitempty"`
	// Overruled goes with Handover, and has the shards whose outputs in the log were outvoted.
	Overruled Set `json:"overruled,omitempty"`
}

// Placement replaces some shards' hosts, if the book is still at Version.
type Placement struct {
	Version uint64        `json:"version"`
	Hosts   map[ID][]Host `json:"hosts"`
}

// Move is an operator's wish for one shard.
type Move struct {
	Shard ID `json:"shard"`
	api.Move
}

// Entry puts the command in the log.
func (c Command) Entry(ticket state.Ticket) []byte {
	text, err := json.Marshal(c)
	if err != nil {
		panic(err) // Every field can be JSON.
	}
	return append(append(state.TierEntry(ticket, 1+len(text)), kindCommand), text...)
}

func (b *Book) obey(c *Command, s *state.State, it *Item) (bool, error) {
	switch {
	case c.Presence != nil:
		if b.Nodes == nil {
			b.Nodes = map[string]Presence{}
		}
		b.Nodes[c.Presence.Addr] = *c.Presence
	case c.Placement != nil && c.Placement.Version == b.Version:
		b.place(c.Placement.Hosts)
	case c.Move != nil && c.Move.Shard < Count:
		return b.move(c.Move, s.Time())
	case c.Disputed != nil && *c.Disputed < Count:
		it.Disputed = 1 << *c.Disputed
	case c.Differed != nil && *c.Differed < Count:
		it.Settled = 1 << *c.Differed
		b.Shards[*c.Differed].Differed++
	case c.Restart == b.Generation+1:
		b.begin(it, b.restart(c, s))
	case c.Handover == b.Generation+1:
		b.begin(it, &Birth{Heritage: *s.Bequeath(c.Handover), Keeps: everyShard, Overruled: c.Overruled})
	default:
		return false, nil
	}
	return true, nil
}

// restart gives up only the shards that are lost, and the solver, which knows their flows by names that would be used again.
// If that was tried lately, the cause may lie in what was kept.
func (b *Book) restart(c *Command, s *state.State) *Birth {
	birth := &Birth{Heritage: *s.Bequeath(c.Restart), BlindUntil: s.Time().Add(blindFor)}
	if c.Lost == 0 {
		return birth
	}
	if s.Time().Sub(b.Restarted) > retryWithin {
		if birth.Keeps = everyShard &^ c.Lost &^ (1 << Solver); c.Lost == 1<<Solver {
			birth.BlindUntil = s.Time().Add(relearnFor)
		}
	}
	b.Restarted = s.Time()
	return birth
}

func (b *Book) place(changed map[ID][]Host) {
	b.Version++
	for id := range ID(Count) {
		hosts, set := changed[id]
		if !set {
			continue
		}
		line := &b.Shards[id]
		for i := range hosts {
			if _, old := line.Host(hosts[i].Addr); !old {
				hosts[i].Since, line.Moves = b.Version, line.Moves+1
			}
		}
		line.Hosts = hosts
	}
}

func (b *Book) move(m *Move, now clock.Time) (bool, error) {
	hosts := slices.Clone(b.Shards[m.Shard].Hosts)
	from := indexOf(hosts, m.From)
	if to := indexOf(hosts, m.To); to >= 0 {
		if from >= 0 && !hosts[from].Leaving || hosts[to].Leaving {
			return false, api.Errorf(api.Conflict, "%s has a copy of %v already", m.To, m.Shard)
		}
		return false, nil
	}
	if m.From == "" {
		from = slices.IndexFunc(hosts, func(h Host) bool { return !h.Leaving })
	}
	if from < 0 {
		return false, api.Errorf(api.Conflict, "%v has no copy to move from %q", m.Shard, m.From)
	}
	hosts[from].Leaving = true
	b.place(map[ID][]Host{m.Shard: append(hosts, Host{Addr: m.To, PinnedUntil: now.Add(pinFor)})})
	return true, nil
}
