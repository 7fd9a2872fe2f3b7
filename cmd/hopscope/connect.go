package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"hopscope/internal/client"
	"hopscope/internal/client/cli"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
)

// clusterFlags are shared by every command that talks to a cluster.
type clusterFlags struct {
	cli.Cluster
	// only, if set, is the one node to call.
	only string
}

// Client returns a client of the cluster, which must be closed.
func (f *clusterFlags) Client() (*client.Client, error) {
	if f.only == "" {
		return f.Cluster.Client()
	}
	credential, err := auth.Load(f.SecretFile)
	if err != nil {
		return nil, err
	}
	return client.NewOfOne(f.only, f.Server, credential)
}

// get reads from whichever node answers.
func (f *clusterFlags) get(ctx context.Context, path string, out any) error {
	return f.send(ctx, client.Request{Method: http.MethodGet, Path: path}, out)
}

func (f *clusterFlags) send(ctx context.Context, request client.Request, out any) error {
	cluster, err := f.Client()
	if err != nil {
		return err
	}
	defer cluster.Close()
	return cluster.Call(ctx, request, out)
}

// at returns the flags for talking to one node alone. The others still say whether it is revoked.
func (f *clusterFlags) at(node string) *clusterFlags {
	return &clusterFlags{f.Cluster, node}
}

// command gives an order that may take long, to the first node that shows that it has a quorum,
// and to the next if that one loses it or its answer is lost. Racing several nodes, as other calls do, would carry it out twice.
func (f *clusterFlags) command(ctx context.Context, method, path string, body []byte, out any) error {
	var errs []error
	var after string // A repeat keeps it, and so cannot undo a later command.
	id, sent := rand.Text(), false
	for _, node := range f.Server {
		var status api.Status
		err := f.at(node).get(ctx, api.PathStatus, &status)
		if err == nil {
			after = cmp.Or(after, strconv.FormatUint(status.Commands, 10))
			header := func(h http.Header) {
				h.Set(api.HeaderAfter, after)
				h.Set(api.HeaderCommand, id)
			}
			err = f.at(node).send(ctx, client.Request{Method: method, Path: path, Body: body, Header: header, Timeout: time.Hour}, out)
			if err != nil && sent {
				err = fmt.Errorf("%w (an earlier try was not confirmed, and may have taken effect)", err)
			}
			sent = true
			unanswered := errors.Is(err, client.ErrUnreachable)
			// Hopscope-After does not bind a change of members, so a repeat could undo a later one.
			if unanswered && strings.HasPrefix(path, api.PathNodes) {
				return fmt.Errorf("%w; it may have taken effect: see `hopscope cluster list`", err)
			}
			if !unanswered && !lacksQuorum(err) {
				return err
			}
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

func lacksQuorum(err error) bool {
	refusal, refused := errors.AsType[*api.Error](err)
	return refused && refusal.Code == api.NoQuorum
}

// refusedRead is a read that the cluster would not, or could not, answer.
type refusedRead struct{ error }

func (refusedRead) ExitCode() int { return 3 }

// readFailure gives a refused read its exit code. With asJSON it also prints the
// refusal, so that a program reading the output gets an object either way.
func readFailure(err error, asJSON bool) error {
	refusal, ok := errors.AsType[*api.Error](err)
	if errors.Is(err, client.ErrUnreachable) {
		refusal, ok = api.Errorf(api.NoQuorum, "%v", err), true
	}
	if !ok || refusal.Code != api.Stale && refusal.Code != api.NoQuorum {
		return err
	}
	if asJSON {
		if err := printJSON(refusal); err != nil {
			return err
		}
	}
	return refusedRead{refusal}
}
