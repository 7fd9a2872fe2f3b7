package server

import (
	"fmt"
	"testing"
	"time"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/clock"
)

// reboot gives the member's next start another run of its machine.
func (m *member) reboot() {
	boot, began := fmt.Sprint(m.addr, clock.Now()), time.Now()
	m.settings.Uptime = func() state.Uptime { return state.Uptime{Boot: boot, Up: time.Since(began)} }
}

// Two voters restart, and one's clock is wrong from then on. One of them leads, and only one knows how long they were down.
func TestAVoterThatHasKeptTimeBreaksATie(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{time.Hour, -time.Hour, 24 * time.Hour} {
		for wrong := range 2 {
			t.Run(fmt.Sprint(skew, " on voter ", wrong), func(t *testing.T) {
				c := newCluster(t, 2, Config{})
				c[0].reboot()
				c[1].reboot()
				c.start().do(post(testBatch("ams", 1, 0)), nil)
				for _, m := range c {
					eventually(t, "cluster time", func() bool { _, timed := m.clocks.now(); return timed })
				}
				c[0].stop()
				c[1].stop()
				c[wrong].reboot()
				c[wrong].settings.Ledger.ClockSkew = skew
				c.start()
				for _, m := range c {
					var now clock.Time
					eventually(t, "cluster time", func() (timed bool) {
						m.clocks.with(func(k *state.Timekeeper) { now, timed = k.Median(m.clocks.steady(clock.Now())) })
						return timed
					})
					ahead, behind := must(m.Read(t.Context())).Now.Sub(clock.Now()), clock.Now().Sub(now)
					if ahead > 2*time.Second || behind > 5*time.Second {
						t.Errorf("cluster time is %v ahead, and follows a clock that is %v behind", ahead, behind)
					}
				}
			})
		}
	}
}

// Both machines restart, so only an agent knows how long they were down.
func TestAgentsBreakATieThatNoVoterCan(t *testing.T) {
	t.Parallel()
	for wrong := range 2 {
		t.Run(fmt.Sprint("voter ", wrong, " is fast"), func(t *testing.T) {
			c := newCluster(t, 2, Config{})
			c.start().do(post(testBatch("ams", 1, 0)), nil)
			c[0].stop()
			c[1].stop()
			c[wrong].settings.Ledger.ClockSkew = time.Hour
			for _, m := range c {
				m.reboot()
				m.start()
			}
			c.do(post(testBatch("ams", 2, 0)), nil)
			if ahead := c.settle().Watermark.Sub(clock.Now()); ahead > 2*time.Second {
				t.Errorf("the watermark is %v ahead", ahead)
			}
		})
	}
}
