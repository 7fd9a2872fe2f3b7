package host

import (
	"bytes"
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
