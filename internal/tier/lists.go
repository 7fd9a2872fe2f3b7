package tier

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"hopscope/internal/engine"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/shard"
	"hopscope/internal/shard/planner"
)

// Settings are the operator's lists, as they are in the log. The map is never changed.
type Settings = map[api.Setting]state.Setting

// Shop holds what the copies on one node share. It is safe for concurrent use.
type Shop struct {
	Engine engine.Config

	mu sync.Mutex
	// parsed holds the latest versions of each list that were asked for, since the copies do not all reach a change at once.
	parsed map[api.Setting][]parsedList

	// ahead lets ReadAhead work on one list at a time. It last prepared the pool for the targets in read.
	ahead    sync.Mutex
	read     []byte
	prepared atomic.Pointer[planner.Prepared]
}

const keptVersions = 3

type parsedList struct {
	state.Setting
	get func() (*shard.Lists, error)
	// idle is set if nobody has asked for it since the last Prune.
	idle bool
}

// Lists parses settings, or finds them parsed.
func (s *Shop) Lists(settings Settings) (*shard.Lists, error) {
	var parsing errgroup.Group
	var joining sync.Mutex
	lists := new(shard.Lists)
	for name, setting := range settings {
		get := s.parser(name, setting)
		parsing.Go(func() error {
			one, err := get()
			if err == nil {
				joining.Lock()
				defer joining.Unlock()
				lists = lists.Joined(one)
			}
			return err
		})
	}
	err := parsing.Wait()
	return lists, err
}

// ReadAhead does the slow part of adding a list to some settings, beside the copies, which would otherwise stop for it.
func (s *Shop) ReadAhead(settings Settings, list state.Setting) {
	s.ahead.Lock()
	defer s.ahead.Unlock()
	next := Settings{}
	maps.Copy(next, settings)
	next[list.Name] = list
	// An error is for the copies to meet.
	if lists, err := s.Lists(next); err == nil && list.Name == api.Targets && !bytes.Equal(s.read, list.Packed) {
		s.read = list.Packed
		s.prepared.Store(planner.Prepare(lists.Targets, lists.Forbidden))
	}
}

// Prune forgets the versions that are not in force, and that nobody has asked for since it was last called.
// A feed changes its lists all day, so every node would otherwise hold keptVersions of each for good.
func (s *Shop) Prune(inForce Settings) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for name, kept := range s.parsed {
		kept = slices.DeleteFunc(kept, func(p parsedList) bool { return p.idle && !p.Equal(inForce[name]) })
		for i := range kept {
			kept[i].idle = true
		}
		s.parsed[name] = kept
	}
}

func (s *Shop) parser(name api.Setting, setting state.Setting) func() (*shard.Lists, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.parsed == nil {
		s.parsed = map[api.Setting][]parsedList{}
	}
	kept, wanted := s.parsed[name], parsedList{Setting: setting, get: sync.OnceValues(setting.Parse)}
	if at := slices.IndexFunc(kept, func(p parsedList) bool { return p.Equal(setting) }); at >= 0 {
		wanted.get = kept[at].get
		kept = slices.Delete(kept, at, at+1)
	}
	s.parsed[name] = append([]parsedList{wanted}, kept[:min(len(kept), keptVersions-1)]...)
	return wanted.get
}
