package sim

import (
	"strconv"
	"testing"
	"time"

	"hopscope/internal/ledger/replica"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
)

const (
	lateCommand = "command logged after a later one took effect"
	tookEffect  = "command that took effect"
)

func TestDelayedCommands(t *testing.T) {
	sweep(t, ChaosWorld, func(w *World) {
		o := &operator{World: w, state: state.New(), numbers: map[string]int{}}
		w.onAck = o.check
		o.give()
		Chaos(w)
	}, (*seeds+3)/4, lateCommand, tookEffect)
}

// operator sets one list after another, each to its own number, at whichever nodes it picks. The faults do the delaying.
type operator struct {
	*World
	// state is the real state machine, and is given the acknowledged log.
	state   *state.State
	numbers map[string]int
	newest  int
}

func (o *operator) give() {
	o.after(o.between(0, 200*time.Millisecond), o.give)
	number := len(o.numbers) + 1
	command := state.Command{Subject: state.ListSubject(api.Forbidden), After: o.state.Commands}
	entry := command.Entry(state.NewUpload(uint64(number), api.Forbidden, []byte(strconv.Itoa(number))).Entry(state.Ticket(number), 0))
	o.numbers[string(entry)] = number
	for range 1 + o.rand.IntN(2) {
		if l := o.pick().life; l != nil && l.core != nil {
			l.after(0, func(l *life) {
				if l.core.Refusal() == replica.Accepting {
					l.core.Propose(o.now, [][]byte{entry})
				}
			})
		}
	}
}

func (o *operator) check(entry []byte) {
	number, given := o.numbers[string(entry)]
	if !given {
		return
	}
	if number < o.newest {
		o.Faults[lateCommand]++
	}
	out := o.state.Apply(entry)
	if out.Err == nil && number > o.newest {
		o.newest = number
		o.Faults[tookEffect]++
	}
	text, err := o.state.Setting(api.Forbidden).Text()
	if must(err); string(text) != strconv.Itoa(o.newest) {
		o.failf("command %d left list %s in force, after %d was confirmed", number, text, o.newest)
	}
}
