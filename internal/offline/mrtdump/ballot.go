package mrtdump

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"hopscope/internal/model/api"
	"hopscope/internal/model/listfile"
)

const shortestLine = len("1.0.0.0/8 AS1\n")

var errTooLong = fmt.Errorf("the dump's routes make a list of over %d MiB", api.MaxSettingBytes>>20)

// votes counts one prefix's routes by origin, in the order that those came.
type votes []vote

type vote struct{ origin, routes uint32 }

func (v votes) with(origins []uint32) votes {
	for _, origin := range origins {
		at := slices.IndexFunc(v, func(cast vote) bool { return cast.origin == origin })
		if at < 0 {
			at, v = len(v), append(v, vote{origin: origin})
		}
		v[at].routes++
	}
	return v
}

func (v votes) winner() uint32 {
	var most vote
	for _, cast := range v {
		if cast.routes > most.routes {
			most = cast
		}
	}
	return most.origin
}

// Commonest returns the origin that most of a prefix's routes have, or of those the first. It is 0 if there are none.
func Commonest(origins []uint32) uint32 { return votes(nil).with(origins).winner() }

// ballot counts a whole file's routes. A prefix has one record for routes with path ids and one for the rest, in each dump.
type ballot struct {
	at       map[netip.Prefix]int
	prefixes []counted
}

type counted struct {
	prefix netip.Prefix
	votes  votes
	local  bool
}

func (b *ballot) add(r *routes) {
	at, known := b.at[r.prefix]
	if !known {
		at = len(b.prefixes)
		b.at[r.prefix], b.prefixes = at, append(b.prefixes, counted{prefix: r.prefix})
	}
	c := &b.prefixes[at]
	c.votes, c.local = c.votes.with(r.origins), c.local || r.local
}

func (b *ballot) networks(ownASN uint32) (n Networks, _ error) {
	for _, c := range b.prefixes {
		origin := c.votes.winner()
		if origin == 0 && c.local {
			origin = ownASN
		}
		if origin == 0 {
			n.Local++
			continue
		}
		n.Text = listfile.AppendNetwork(n.Text, listfile.Network{Prefix: c.prefix, ASN: origin})
	}
	switch {
	case n.Text == nil:
		return Networks{}, errors.New("the dump has no route with an AS path")
	case len(n.Text) > api.MaxSettingBytes:
		return Networks{}, errTooLong
	}
	return n, nil
}
