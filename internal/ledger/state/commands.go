package state

import (
	"cmp"
	"encoding/binary"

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
	// Given is the cluster time at which it was sent to the log. A command from another history keeps its own.
	Given clock.Time
	// Partial entries only prepare for a later one, which overwrites.
	Partial bool
}

// ListSubject is the Subject of a command that replaces a list.
func ListSubject(name api.Setting) string { return "the " + string(name) + " list" }

// overwrite is the last command on one subject.
type overwrite struct {
	Number uint64
	Ticket Ticket
	Author string
	// Time is when it was given.
	Time clock.Time
}

// Entry returns inner as part of this command.
func (c Command) Entry(inner []byte) []byte {
	var partial int64
	if c.Partial {
		partial = 1
	}
	entry := newEntry(kindCommand, ticketOf(inner), len(inner))
	entry = appendNumbers(appendText(appendText(entry, c.Author), c.Subject), int64(c.After), int64(c.Given), partial)
	return append(entry, inner...)
}

func ticketOf(entry []byte) Ticket { return Ticket(binary.LittleEndian.Uint64(entry[2:])) }

// readCommand undoes Entry, given its body.
func readCommand(body []byte) (c Command, inner []byte, err error) {
	in := readEntry(body)
	c = Command{Author: in.text(), Subject: in.text(), After: uint64(in.Varint()), Given: clock.Time(in.Varint()), Partial: in.Varint() != 0}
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
	case s.Overtaken(c) && s.Overwrites[c.Subject].Ticket == ticketOf(inner):
		return Outcome{}
	case s.Revoked[c.Author]:
		return Outcome{Err: api.Errorf(api.Unauthorized, "the credential was revoked before the command took effect")}
	case s.Overtaken(c):
		return Outcome{Err: api.Errorf(api.Throttled, "another command changed %s while this one was on its way; repeat this one if it should still hold", c.Subject)}
	}
	out := s.applyBody(inner)
	// One that changed nothing counts too: an earlier one must not undo it.
	if out.Err == nil && !c.Partial {
		s.Commands++
		s.Overwrites[c.Subject] = overwrite{s.Commands, ticketOf(inner), c.Author, cmp.Or(c.Given, s.LastCut)}
	}
	return out
}
