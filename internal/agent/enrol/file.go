package enrol

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"hopscope/internal/model/auth"
)

const (
	fileName    = "key.hopscope"
	fileVersion = 1
)

// keys is what an agent keeps.
type keys struct {
	Version int `json:"version"`
	identity
	// Others are from starts with another name, or another cluster's token. Those may have been mistakes.
	Others []identity `json:"others,omitempty"`
}

// mostOthers bounds the file of a host whose name changes at each start.
const mostOthers = 64

// identity is an agent in one cluster. That knows it by Key or by Next, whichever way a renewal ended.
type identity struct {
	Cluster string `json:"cluster"`
	Name    string `json:"name"`
	// ID and Key are empty until it has enrolled.
	ID  string   `json:"id,omitempty"`
	Key auth.Key `json:"key,omitempty"`
	// Next is on disk before the cluster hears of it.
	Next auth.Key `json:"next,omitempty"`
	// Voucher proves Key to a cluster that was restored to before it.
	Voucher string `json:"voucher,omitempty"`
	// Revoked is set once the cluster has said so, lest a restored one take the agent for a newcomer.
	Revoked bool `json:"revoked,omitempty"`
}

// choose brings out the identity for a cluster and a name, and keeps the last among the others.
func (k *keys) choose(cluster, name string) {
	all, chosen := k.Others, identity{Cluster: cluster, Name: name}
	if k.Name != "" {
		all = append(all, k.identity)
	}
	if i := slices.IndexFunc(all, func(id identity) bool { return id.Cluster == cluster && id.Name == name }); i >= 0 {
		chosen = all[i]
		all = slices.Delete(all, i, i+1)
	}
	if len(all) > mostOthers {
		// The oldest that has never enrolled goes first.
		i := max(0, slices.IndexFunc(all, func(id identity) bool { return id.Key == "" }))
		all = slices.Delete(all, i, i+1)
	}
	*k = keys{Version: fileVersion, identity: chosen, Others: all}
}

// load returns no keys if there is no file.
func load(path string) (k keys, err error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return k, nil
	}
	if err != nil {
		return k, err
	}
	if json.Unmarshal(text, &k) != nil || k.Version != fileVersion {
		return k, fmt.Errorf("%s is damaged, or from a later version; to enrol again, delete it and revoke this agent's credential", path)
	}
	return k, nil
}

// save outlasts a power cut, since a lost key takes an operator to replace.
func save(path string, k keys) error {
	text, err := json.Marshal(k)
	if err != nil {
		return err
	}
	f, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(append(text, '\n'))
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(os.Rename(f.Name(), path), dir.Sync(), dir.Close())
}
