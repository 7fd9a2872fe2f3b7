package broker_test

import (
	"bytes"
	"errors"
	"reflect"
	"testing"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

func TestRestoresChangeNoCount(t *testing.T) {
	t.Parallel()
	sc := star()
	sc.DurationS, sc.Events = 35, []scenario.Event{{AtS: 20, Kind: scenario.LinkLoss, Link: "a-core", Loss: 0.1}}
	restore := func(now clock.Time, e *engine.Engine) {
		var file bytes.Buffer
		if now.Sub(lab.VirtualStart)%(1250*time.Millisecond) != 0 {
			return
		}
		if err := errors.Join(e.Snapshot().Write(&file), e.Restore(&file)); err != nil {
			t.Fatal(err)
		}
	}
	want, got := (&trial{Virtual: lab.Virtual{Scenario: sc}}).run(t), (&trial{Virtual: lab.Virtual{Scenario: sc, Inspect: restore}}).run(t)
	if !reflect.DeepEqual(got.counts, want.counts) || !reflect.DeepEqual(got.path, want.path) || want.borrowed.Lost == 0 {
		t.Errorf("got %v, want %v", got.counts, want.counts)
	}
}

func TestLostBatchesAreNoLoss(t *testing.T) {
	t.Parallel()
	drop := func(b *evidence.Batch) error {
		if b.ID.Seq%7 == 0 {
			b.Loans = nil
		}
		return nil
	}
	if r := (&trial{Virtual: lab.Virtual{Scenario: star(), Tap: drop}}).run(t); !loses(r.borrowed, 0) {
		t.Error("want counts, and no loss")
	}
}

func TestStatusSaysWhichSitesCan(t *testing.T) {
	t.Parallel()
	sc := star()
	sc.Sites[2].BorrowSources, sc.Links[2].ChecksSource = true, true
	var got []api.Borrowing
	(&trial{Virtual: lab.Virtual{Scenario: sc, Inspect: func(_ clock.Time, e *engine.Engine) { got = e.Atlas.Borrowing() }}}).run(t)
	want := []api.Borrowing{
		{Site: "a", IPVersion: 4, CanBorrow: api.NotOffered, CanListen: api.Able},
		{Site: "a", IPVersion: 6, CanBorrow: api.NotOffered, CanListen: api.Able},
		{Site: "b", IPVersion: 4, CanBorrow: api.Able, CanListen: api.Untested},
		{Site: "b", IPVersion: 6, CanBorrow: api.Able, CanListen: api.Untested},
		{Site: "c", IPVersion: 4, CanBorrow: api.Unable, CanListen: api.Able},
		{Site: "c", IPVersion: 6, CanBorrow: api.Unable, CanListen: api.Able},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
