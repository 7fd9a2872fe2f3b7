package feed

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/model/listfile"
)

const (
	// listTimeout allows for a node that reads the longest list before it answers.
	listTimeout = 2 * time.Minute
	// A list is overdue once missedUpdates have failed in a row, and never within leastMaxAge: an upgrade may take that long.
	missedUpdates = 4
	leastMaxAge   = 10 * time.Minute
)

// heading starts a list that a feed has made. The checksum tells if an operator has edited it since.
func heading(body []byte) []byte {
	return fmt.Appendf(nil, "# Made by hopscope feed. Checksum x%016x\n", xxhash.Sum64(body))
}

// inForce is a list as the cluster has it.
type inForce struct {
	name api.Setting
	text []byte
	// fed is set if it is just as a feed made it.
	fed bool
	// commands places a replacement after this reading, so that it undoes no change that came between.
	commands uint64
}

func (p *publisher) read(ctx context.Context, name api.Setting) (inForce, error) {
	var status api.Status
	if err := p.Cluster.Do(ctx, http.MethodGet, api.PathStatus, nil, &status); err != nil {
		return inForce{}, err
	}
	list := inForce{name: name, commands: status.Commands}
	err := p.Cluster.Call(ctx, client.Request{Method: http.MethodGet, Path: api.PathSettings + string(name), Timeout: listTimeout}, &list.text)
	_, body, _ := bytes.Cut(list.text, []byte("\n"))
	list.fed = bytes.HasPrefix(list.text, heading(body))
	return list, err
}

// change counts the entries of the list in force, and those that the next one lacks. It guts the list if some site loses much.
type change struct {
	had, lost int
	guts      bool
}

// replace sets even a list that is unchanged, which tells the cluster that it is still current.
// It holds one back that would lose much, or anything that a person has listed.
func (p *publisher) replace(ctx context.Context, old inForce, body []byte, c change) error {
	text := append(heading(body), body...)
	held := p.metrics.held.WithLabelValues(string(old.name))
	if c.guts || listfile.LosesMuch(c.had, c.lost) || c.lost > 0 && !old.fed {
		held.Set(1)
		confirm, err := p.Hold(string(old.name), text)
		if err != nil {
			return err
		}
		why := "it would lose much"
		if !old.fed {
			why = fmt.Sprintf("it would lose lines that no feed made; give those to keep as --%s", old.name)
		}
		p.Log.Warn("a new list waits for a confirmation, as "+why, "list", old.name, "entries", c.had, "lost", c.lost, "to_confirm", confirm)
		return nil
	}
	held.Set(0)
	maxAge, id := max(missedUpdates*p.Every, leastMaxAge), rand.Text()
	var saved api.Saved
	err := p.Cluster.Call(ctx, client.Request{
		Method: http.MethodPut, Path: api.PathSettings + string(old.name) + "?" + url.Values{api.MaxAge: {maxAge.String()}}.Encode(), Body: text,
		// Each node that is asked reads the whole list, so a second is asked only once the first has failed.
		Timeout: listTimeout, Patience: listTimeout,
		Header: func(h http.Header) {
			h.Set(api.HeaderAfter, strconv.FormatUint(old.commands, 10))
			h.Set(api.HeaderCommand, id)
		},
	}, &saved)
	if err != nil {
		return err
	}
	p.metrics.entries.WithLabelValues(string(old.name)).Set(float64(saved.Entries))
	if bytes.Equal(text, old.text) {
		return nil
	}
	p.Log.Info("changed a list", "list", old.name, "entries", saved.Entries, "lost", c.lost)
	if len(saved.UnknownSites) > 0 {
		p.Log.Warn("no agent has reported from these sites, so their weights are spread over all", "sites", saved.UnknownSites)
	}
	return nil
}
