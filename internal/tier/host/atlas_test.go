package host

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/model/clock"
)

func TestLooksThatComeTogetherFetchOneAtlas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shared sharedAtlas
		var fetches atomic.Int32
		fetch := func(ctx context.Context) (*engine.Atlas, error) {
			fetches.Add(1)
			time.Sleep(time.Second)
			return new(engine.Atlas), ctx.Err()
		}
		for _, cut := range []time.Duration{time.Hour, time.Hour + atlasLife/2, time.Hour + atlasLife} {
			var looks sync.WaitGroup
			for range 40 {
				looks.Go(func() {
					if atlas, err := shared.get(t.Context(), clock.Time(cut), ForReader, false, fetch); atlas == nil {
						t.Error(err)
					}
				})
			}
			looks.Wait()
		}
		if fetches.Load() != 2 {
			t.Errorf("120 looks over two lives of an atlas fetched %d", fetches.Load())
		}
	})
}
