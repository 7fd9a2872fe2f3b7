package host

import (
	"bytes"
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestABackgroundFetchTricklesWhileTheLogIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, source := time.Now(), bytes.NewReader(make([]byte, 8<<20))
		behind := func() bool {
			if time.Since(began) >= 10*time.Second {
				return false
			}
			if read := source.Size() - int64(source.Len()); read > 400<<10 || read == 0 && time.Since(began) > time.Second {
				t.Fatalf("%d bytes were read in %v", read, time.Since(began))
			}
			return true
		}
		if _, err := io.ReadFull(&yielding{source, t.Context(), behind}, make([]byte, source.Size())); err != nil || time.Since(began) > 11*time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestAFetchIsNotGivenUpForItsOwnPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, giveUp := context.WithCancel(t.Context())
		defer giveUp()
		body := progress{Reader: &yielding{bytes.NewReader(make([]byte, 100<<10)), ctx, func() bool { return true }}}
		go func() {
			defer giveUp()
			body.watch(ctx, func(quiet time.Duration) bool { return quiet >= background.patience(true, true) })
		}()
		if _, err := io.Copy(io.Discard, &body); err != nil || ctx.Err() != nil {
			t.Errorf("a node that is behind the log got %v, and %v", err, ctx.Err())
		}
	})
	if background.patience(false, true) != quietAfter || urgent.patience(true, true) != quietAfter {
		t.Error("a stuck shard is waited for")
	}
}
