package client

import (
	"context"
	"encoding/json"
	"errors"
	"net/url"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
)

// A node sends a line every second or so. One that is silent for this long is dead or paused.
const watchSilence = 4 * time.Second

// Watch calls see with every answer or refusal, about once a second and at each
// change, moving between nodes as they fail. It returns nil when ctx ends.
func (c *Client) Watch(ctx context.Context, query url.Values, see func(verdict.Answer, *api.Error) error) error {
	return c.WatchHealth(ctx, query, func(a api.Answer, refusal *api.Error) error { return see(a.Answer, refusal) })
}

// WatchHealth is Watch with the health of what was asked about.
func (c *Client) WatchHealth(ctx context.Context, query url.Values, see func(api.Answer, *api.Error) error) error {
	for failures := 1; ctx.Err() == nil; failures++ {
		lines, lost, err := c.watchOnce(ctx, query, see)
		// Losing one node is not news until the others fail too.
		if lines > 0 {
			failures = 0
		} else if err == nil && ctx.Err() == nil {
			err = see(api.Answer{}, lost)
		}
		if err != nil {
			return err
		}
		wait.Sleep(ctx, Backoff(lost, failures))
	}
	return nil
}

// watchOnce follows one node until it is lost, or there is an error that no
// other node would mend.
func (c *Client) watchOnce(ctx context.Context, query url.Values, see func(api.Answer, *api.Error) error) (lines int, lost *api.Error, err error) {
	body, err := c.Stream(ctx, api.PathWatch+"?"+query.Encode())
	if err != nil {
		lost, err = judgeLoss(err)
		return 0, lost, err
	}
	defer body.Close()
	silence := time.AfterFunc(watchSilence, func() { body.Close() })
	defer silence.Stop()
	for decoder := json.NewDecoder(body); ; lines++ {
		var line struct {
			api.Answer
			*api.Error
		}
		err := decoder.Decode(&line)
		if err == nil && line.Error != nil && line.Code != api.Stale {
			err = line.Error
		}
		if err != nil {
			lost, err = judgeLoss(err)
			return lines, lost, err
		}
		if err := see(line.Answer, line.Error); err != nil {
			return lines, nil, err
		}
		silence.Reset(watchSilence)
	}
}

func judgeLoss(err error) (lost *api.Error, final error) {
	refusal, ok := errors.AsType[*api.Error](err)
	switch {
	case !ok:
		return api.Errorf(api.NoQuorum, "%v", err), nil
	case refusal.Code == api.NoQuorum || refusal.Code == api.Throttled:
		return refusal, nil
	}
	return nil, refusal
}
