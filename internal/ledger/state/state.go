// Package state is the replicated state machine. It does no I/O and reads no
// clock, so a server, an audit and a simulator all drive the same code.
//
// State decides what counts, and holds the committed answer. It does no inference:
// it hands Work to the shards (package tier), whose answers come back through the log.
package state

import (
	"time"

	"hopscope/internal/model/affected"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/maintenance"
	"hopscope/internal/model/verdict"
)

// State is the state machine. Apply must not run beside any other method. Whatever
// the other methods return stays valid, and must not be changed.
type State struct {
	data
	// heard is the Heard of retirements that were read past damage. Only a state for salvage has any.
	heard map[agentStart]uint64
	// versions gathers Work.Versions while an entry is applied.
	versions []verdict.Verdict
}

// data is everything that a checkpoint holds of State.
type data struct {
	// Version is that of the newest entries applied, and Upgraded is the last cut before them.
	Version  byte
	Upgraded clock.Time

	Totals Totals
	// Fingerprint is a checksum of all counted evidence, in order.
	Fingerprint uint32
	LastCut     clock.Time
	// History is that of the last cut that named one.
	History uint64
	Agents  map[string]*agentRecord
	Sites   map[string]*siteRecord
	Imports recordSet
	// ImportsWhole is when imports have all of their allowance again.
	ImportsWhole clock.Time
	// TargetsProbed is the time of the newest probe of a target. It is 0 until targets are first listed.
	TargetsProbed clock.Time

	Committed Solved
	// Outages are the last times in which the watermark stood, oldest first.
	Outages []verdict.Spell
	// Bequeathed is the last cut before the present generation of inference.
	Bequeathed clock.Time
	Changes    []verdict.Verdict
	// Past holds the verdicts that have left the answer, oldest first.
	Past []verdict.Verdict
	// Sizes holds the loss or delay in the last version of each verdict in the answer.
	Sizes map[string]float64
	// Affected holds what each incident has hurt, by id. It is replaced, never changed.
	Affected map[string]*affected.Record
	Arrears  affected.Arrears
	// Brought holds the times of the evidence since the last cut.
	Brought []verdict.Spell

	Settings map[api.Setting]Setting
	// MaxAges says how often each list is meant to be set.
	MaxAges map[api.Setting]time.Duration
	// Windows is the maintenance setting, parsed.
	Windows []maintenance.Window
	// Uploads are those of earlier releases.
	Uploads, LaterUploads []*upload
	Revoked               map[string]bool
	Revokers              map[string]revoker
	// Holders are the enrolled agents, by name.
	Holders map[string]Holder
	// Commands counts those that have taken effect, and Overwrites holds the last on each subject.
	Commands   uint64
	Overwrites map[string]overwrite
	// SiteOf holds the first site that each agent's credential claimed, if it names none itself.
	SiteOf map[string]string
	// ClockOffsets holds each voter's clock less the cluster's.
	ClockOffsets map[string]time.Duration
}

// Totals count what has been saved, each batch once.
type Totals struct {
	Batches, Results uint64
}

// New returns the state of an empty log.
func New() *State {
	return &State{data: data{
		Agents:       map[string]*agentRecord{},
		Sites:        map[string]*siteRecord{},
		Imports:      recordSet{},
		Settings:     map[api.Setting]Setting{},
		MaxAges:      map[api.Setting]time.Duration{},
		Revoked:      map[string]bool{},
		Revokers:     map[string]revoker{},
		Holders:      map[string]Holder{},
		Overwrites:   map[string]overwrite{},
		SiteOf:       map[string]string{},
		ClockOffsets: map[string]time.Duration{},
	}}
}

// Outcome is what an entry did.
type Outcome struct {
	Ticket Ticket
	// Err says why the entry was refused. It then changed nothing.
	Err error
	// Took is false if the entry was a repeat, or came too late to matter.
	Took bool
	// Undated means that the batch is counted, but that its age is unknown.
	Undated bool
	// Known has the places of the records for which an import's chunk was not taken.
	Known []int
	// Restate, unless it is 0, is the value with which to ask the batch's agent for its flows again.
	Restate clock.Time
	// Earlier is set if an earlier release wrote the entry.
	Earlier bool
	Work    Work
}

// Work is what an entry means for the shards. Besides Heritage and Versions, at most one of its pointers and slices is set.
type Work struct {
	// Heritage starts another generation of inference before the rest is done.
	Heritage *Heritage
	// Bygone work is from before an upgrade, and no shard sees it.
	Bygone bool
	// Upgraded goes with Heritage at the first entry of a release whose shards go on from the last one's.
	Upgraded bool
	// Batch is encoded evidence. Its times plus Offset are cluster times.
	Batch  []byte
	Offset time.Duration
	// Presumed puts an undated batch in order with the rest.
	Presumed evidence.Presumed
	// From is who sent the batch, and Site what it stated, if anything. Both are unset for an import.
	From    evidence.BatchID
	Site    string
	Cut     *Cut
	Setting *Setting
	// Coming is a long list that is likely to be set soon.
	Coming *Setting
	// Tier is the body of a TierEntry.
	Tier []byte
	// Versions are those that the entry has added to Changes and Past.
	Versions []verdict.Verdict
}

// Apply takes the log's next entry, which must never change afterwards.
func (s *State) Apply(entry []byte) Outcome {
	if len(entry) < entryHeaderSize {
		return Outcome{Err: errShortEntry}
	}
	var heritage *Heritage
	switch version := entry[0]; {
	case version > entryVersion:
		return Outcome{Err: ErrNewerEntry}
	case version < s.Version:
		// Its proposer stopped at the first newer entry, and so has acknowledged nothing.
		return Outcome{}
	case version > s.Version && s.upgrading():
		heritage = s.upgrade()
	case version > s.Version && s.Version != 0:
		heritage = s.Bequeath(0)
	}
	upgraded := s.Version > version1 && entry[0] > s.Version
	if upgraded && s.beforeVersion5() && entry[0] >= version5 {
		s.Arrears = affected.Inherited(s.Changes, s.Affected)
	}
	s.Version = entry[0]
	out := s.applyBody(entry)
	out.Earlier, out.Work.Upgraded = s.Version < entryVersion, upgraded
	out.Work.Heritage, out.Work.Bygone = heritage, s.upgrading() && out.Err == nil
	out.Ticket, out.Work.Versions, s.versions = ticketOf(entry), s.versions, nil
	return out
}

func (s *State) applyBody(entry []byte) (out Outcome) {
	switch body := entry[entryHeaderSize:]; kind(entry[1]) {
	case kindBatch:
		if s.upgrading() {
			out = s.applyVersion1Batch(body)
		} else {
			out = s.applyBatch(body)
		}
	case kindChunk:
		out = s.applyChunk(ticketOf(entry), body)
	case kindCut:
		out = s.applyCut(body)
	case kindAnswer:
		out = s.applyAnswer(body)
	case kindSettingPart, kindInheritedPart:
		out = s.applySettingPart(kind(entry[1]), body)
	case kindChange:
		out = s.applyChange(body)
	case kindTier:
		out.Work.Tier = body
	case kindImportCharge:
		out = s.applyImportCharge(body)
	case kindAffected:
		out = s.applyAffected(body)
	case kindCommand:
		out = s.applyCommand(body)
	default:
		out.Err = ErrNewerEntry
	}
	return out
}

// Acknowledged counts all that is saved, whether or not the watermark covers it yet.
func (s *State) Acknowledged() Totals { return s.Totals }

// Time is that of the newest cut.
func (s *State) Time() clock.Time { return s.LastCut }

// Summary is equal on all replicas that have applied the same entries.
type Summary struct {
	Totals
	Fingerprint    uint32
	Cut, Watermark clock.Time
}

// Summary sums up the state.
func (s *State) Summary() Summary {
	return Summary{s.Totals, s.Fingerprint, s.LastCut, s.Committed.Time}
}
