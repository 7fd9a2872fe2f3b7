package server

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

const (
	// watchSilence is the longest wait for a line, so that a client can tell a calm network from a dead node.
	// It leaves some of the promised second for the way to the client.
	watchSilence = 950 * time.Millisecond
	// watchHeartbeat leaves the rest of that for the next read.
	watchHeartbeat = 400 * time.Millisecond
)

var errSlowRead = api.Errorf(api.NoQuorum, "this node has not been able to confirm the answer for a second")

// watch streams the answer whenever a verdict changes, and at each heartbeat.
// Every line is a read of its own, so a refusal is a line too, and so is a read that takes too long.
// The stream ends when this node can no longer read, which sends the client to another.
func (n *Node) watch(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	if _, err := parseFilter(r, verdictFilters...); err != nil {
		return err
	}
	view, err := n.ReadAs(r.Context(), caller)
	if err != nil {
		return err
	}
	line := n.answerLine(r, view)
	if refusal, refused := line.(*api.Error); refused && refusal.Code == api.Invalid {
		return refusal
	}
	setContentType(w, contentLines)
	for writeLine(w, line) && err == nil {
		whileSilent(w, func() {
			if view, err = n.nextChange(r, caller, view); err != nil {
				line = asRefusal(err)
			} else {
				line = n.answerLine(r, view)
			}
		})
	}
	return nil
}

func (n *Node) answerLine(r *http.Request, view *View) any {
	line, err := n.getVerdicts(r, view)
	if err != nil {
		return asRefusal(err)
	}
	return line
}

// whileSilent runs a read, and writes a refusal for each watchSilence that it takes.
func whileSilent(w http.ResponseWriter, read func()) {
	var writing sync.WaitGroup
	defer writing.Wait()
	ctx, done := context.WithCancel(context.Background())
	defer done()
	writing.Go(func() {
		for wait.Sleep(ctx, watchSilence) {
			writeLine(w, errSlowRead) // If the client has gone, the read ends too.
		}
	})
	read()
}

func writeLine(w http.ResponseWriter, line any) bool {
	extend(w, transferDeadline(0))
	return json.NewEncoder(w).Encode(line) == nil && http.NewResponseController(w).Flush() == nil
}

// nextChange waits until the verdicts differ from last's, or a heartbeat is due.
func (n *Node) nextChange(r *http.Request, caller auth.Principal, last *View) (*View, error) {
	heartbeat := time.After(watchHeartbeat)
	for {
		next := n.Answers()
		if !n.sameClaims(last) {
			return n.ReadAs(r.Context(), caller)
		}
		select {
		case <-next:
		case <-heartbeat:
			return n.ReadAs(r.Context(), caller)
		case <-n.closing:
			return nil, errClosing
		case <-r.Context().Done():
			return nil, r.Context().Err()
		}
	}
}

var errClosing = api.Errorf(api.NoQuorum, "this node is shutting down")

func (n *Node) sameClaims(last *View) bool {
	n.mu.RLock()
	defer n.mu.RUnlock()
	now := n.state.Record()
	return len(now.Verdicts) == len(last.Verdicts) && len(now.Changes) == len(last.Changes) && newestChange(now.Changes) == newestChange(last.Changes)
}

func newestChange(changes []verdict.Verdict) clock.Time {
	if len(changes) == 0 {
		return 0
	}
	return changes[len(changes)-1].Watermark
}
