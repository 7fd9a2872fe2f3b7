package server

import (
	"bytes"
	"sync"
	"weak"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
)

// unpackedLists gives all readers of a list one copy, which goes when the last of them does. A slow reader can hold it for minutes.
type unpackedLists struct {
	mu    sync.Mutex
	lists map[api.Setting]weak.Pointer[unpackedList]
}

type unpackedList struct{ packed, text []byte }

// share returns a copy that is shared for as long as the caller keeps the pointer.
func (u *unpackedLists) share(setting state.Setting) (*unpackedList, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if list := u.lists[setting.Name].Value(); list != nil && bytes.Equal(list.packed, setting.Packed) {
		return list, nil
	}
	text, err := setting.Text()
	if err != nil {
		return nil, err
	}
	if u.lists == nil {
		u.lists = map[api.Setting]weak.Pointer[unpackedList]{}
	}
	list := &unpackedList{setting.Packed, text}
	u.lists[setting.Name] = weak.Make(list)
	return list, nil
}
