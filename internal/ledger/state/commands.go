package state

import (
	"cmp"
	"encoding/binary"
	"slices"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
)

// Command wraps an entry by which an operator overwrites something. An entry can be held up for any time,
// and proposed many times, so the state decides when it is applied whether it still may be.
type Command struct {
	// Author is the id of the credential that gave it.
	Author string
	// Subject names what it overwrites.
	Subject string
	// After is the count of commands that had taken effect when it was given.
	After uint64
	// Origin, unless it is 0, names a command that came before under another ticket: in another history, or as its sender's earlier try.
	Origin Ticket
	// Partial entries overwrite nothing: they are evidence, or prepare for a later entry.
	Partial bool
}

// ListSubject is the Subject of a command that replaces a list.
func ListSubject(name api.Setting) string { return "the " + string(name) + " list" }

// SiteSubject is the Subject of a command that retires a site.
func SiteSubject(name string) string { return "site " + name }

// Histories that parted more commands ago than this on one subject count as unrelated there.
const rememberedCommands = 1024

// overwrite is the last command on one subject.
type overwrite struct {
	Number uint64
	Ticket Ticket
	Author string
	// Lineage names the commands on the subject so far, alike in every history that has them.
	Lineage []Ticket
	// At is the cluster time at which it took effect: that of the last cut, until its confirmation gives the exact one.
	At clock.Time
}

// Entry returns inner as part of this command.
func (c Command) Entry(inner []byte) []byte {
	var partial int64
	if c.Partial {
		partial = 1
	}
	const numbersSize = 5 * binary.MaxVarintLen64
	entry := newEntry(kindCommand, ticketOf(inner), len(c.Author)+len(c.Subject)+numbersSize+len(inner))
	entry = appendNumbers(appendText(appendText(entry, c.Author), c.Subject), int64(c.After), int64(c.Origin), partial)
	return append(entry, inner...)
}

// SentBy makes an entry of evidence count only if its sender's credential, if any, is unrevoked when it is applied.
func SentBy(credential string, entry []byte) []byte {
	if credential == "" {
		return entry
	}
	return Command{Author: credential, Partial: true}.Entry(entry)
}

// name is alike for every try of a command, in every history.
func (c Command) name(ticket Ticket) Ticket { return cmp.Or(c.Origin, ticket) }

func ticketOf(entry []byte) Ticket { return Ticket(binary.LittleEndian.Uint64(entry[2:])) }

// readCommand undoes Entry, given its body.
func readCommand(body []byte) (c Command, inner []byte, err error) {
	in := readEntry(body)
	c = Command{Author: in.text(), Subject: in.text(), After: uint64(in.Varint()), Origin: Ticket(in.Varint()), Partial: in.Varint() != 0}
	if inner = in.Rest(); len(inner) < entryHeaderSize || kind(inner[1]) == kindCommand {
		in.Fail(errShortEntry)
	}
	return c, inner, in.Err()
}

// Overtaken reports whether the command's subject has been overwritten since it was given.
func (s *State) Overtaken(c Command) bool { return s.Overwrites[c.Subject].Number > c.After }

func (s *State) applyCommand(body []byte) Outcome {
	c, inner, err := readCommand(body)
	if err != nil {
		return Outcome{Err: err}
	}
	switch {
	case s.Overtaken(c) && (s.Overwrites[c.Subject].Ticket == ticketOf(inner) || c.Origin != 0 && slices.Contains(s.lineage(c.Subject), c.Origin)):
		return Outcome{}
	case s.Revoked[c.Author]:
		return Outcome{Err: api.Errorf(api.Unauthorized, "the credential was revoked before the request took effect")}
	case s.Overtaken(c):
		return Outcome{Err: api.Errorf(api.Throttled, "another command changed %s while this one was on its way; repeat this one if it should still hold", c.Subject)}
	}
	if c.Partial {
		out := s.applyBody(inner)
		s.noteSender(out.Work.From.Agent, c.Author)
		return out
	}
	lineage := s.lineage(c.Subject)
	out := s.applyBody(inner)
	// One that changed nothing counts too: an earlier one must not undo it.
	if out.Err == nil {
		s.Commands++
		lineage = appendBounded(lineage, c.name(ticketOf(inner)), rememberedCommands)
		last := overwrite{Number: s.Commands, Ticket: ticketOf(inner), Author: c.Author, Lineage: lineage}
		if !s.beforeVersion5() {
			last.At = s.LastCut
		}
		s.Overwrites[c.Subject] = last
	}
	return out
}

// OverwrittenAt returns the cluster time of the last command on a subject. It is 0 if there was none, or an earlier release took it.
func (s *State) OverwrittenAt(subject string) clock.Time { return s.Overwrites[subject].At }

// dateCommand takes a confirmation, unless a later command has come meanwhile.
func (s *State) dateCommand(c *Change) {
	if last := s.Overwrites[c.Subject]; len(last.Lineage) > 0 && last.Lineage[len(last.Lineage)-1] == c.Confirms {
		last.At = max(last.At, c.Given)
		s.Overwrites[c.Subject] = last
	}
}

// lineage names a list that an earlier release saved, with no command, by its content.
func (s *State) lineage(subject string) []Ticket {
	if last, commanded := s.Overwrites[subject]; commanded {
		return last.Lineage
	}
	for name, setting := range s.Settings {
		if ListSubject(name) == subject {
			return []Ticket{Ticket(digestOfBatch(setting.Packed))}
		}
	}
	return nil
}
