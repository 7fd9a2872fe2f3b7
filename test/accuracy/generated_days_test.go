//go:build long

package accuracy

import (
	"errors"
	"strings"
	"testing"

	"hopscope/internal/base/knownbug"
)

// TestKnownGeneratedDays replays one day of lab days for each way in which they still fail. Any change to the probes may hide one by luck.
func TestKnownGeneratedDays(t *testing.T) {
	t.Parallel()
	const (
		secondID = `SECOND ID`
		// A fault that is cleared too soon can be found again.
		cleared = `FALSE ALL-CLEAR .* was cleared|` + secondID
		stuck   = `STUCK .* was still undetermined`
		drained = stuck + ` drained`
		blamed  = `FALSE BLAME \S+ at \S+ s named (link|segment) `
	)
	for cause, c := range map[string]struct {
		seed  uint64
		shows string
	}{
		"a drain beside a silent router clears":            {700051, cleared},
		"a drain onto an equal link behind silence clears": {92252, cleared},
		"bursts on few probes clear":                       {810081, cleared},
		"a delay with no baselines left stays open":        {811140, stuck},
		"a reroute just after a repair is called a drain":  {810009, drained},
		"a repaired router is still called drained":        {970170, drained + `|` + secondID},
		"a drained way back clears":                        {700019, cleared},
		"a drain clears a verdict with no name":            {700113, cleared},
		"it clears as its agents come back":                {700043, cleared},
		"a lone uplink clears and reopens":                 {700111, cleared},
		"a true delay is closed as a longer route":         {500059, `FALSE ALL-CLEAR .* was closed as longer_route`},
		"a verdict on a way back outlasts its fault":       {700000, `STUCK`},
		"a lossy router gets several ids":                  {700096, secondID},
		"a flap with no name returns under a new id":       {700115, secondID},
		"an uplink shows its parallel link's address":      {92164, blamed},
		"a last link shows its parallel link's address":    {92310, blamed},
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			var wrong error
			if failures := dayFailures(t, c.seed); len(failures) > 0 {
				wrong = errors.New(strings.Join(failures, "\n"))
			}
			knownbug.MayShow(t, c.shows, wrong)
		})
	}
}

func TestDrainsOnGeneratedDaysClearNothing(t *testing.T) {
	t.Parallel()
	for sign, seed := range map[string]uint64{"a slight shift": 811150, "bystanders leave": 1200179, "losses from before the move": 5000026} {
		t.Run(sign, func(t *testing.T) {
			t.Parallel()
			check(t, matching(falseAllClear, dayFailures(t, seed)))
		})
	}
}

func TestKnownAGeneratedDaysFaultGetsNoVerdict(t *testing.T) {
	t.Parallel()
	knownbug.MayShow(t, `HIDDEN link_loss`, matching(hiddenFault, allDayFailures(t, 700043)))
}

// On both days a trial suspects one agent, though a link fits as well.
func TestASuspectedAgentClosesNoVerdict(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{92265, 1090033} {
		if failures := strings.Join(dayFailures(t, seed), "\n"); strings.Contains(failures, "closed as no_fault") {
			t.Errorf("day %d: %s", seed, failures)
		}
	}
}
