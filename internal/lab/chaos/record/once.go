package record

import (
	"slices"
	"strings"

	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

func (c *checker) checkWrites() {
	acked := map[evidence.BatchID]bool{}
	for _, w := range c.Writes {
		switch {
		case w.Saves > 1:
			c.find(ExactlyOnce, w.Acked, "batch %v was saved as new %d times", w.ID, w.Saves)
		case w.Acked == 0 && w.Rejected == "":
			c.find(Recovers, w.Sent, "%v was never acknowledged, in %d attempts", w.ID, w.Attempts)
		case w.Acked == 0 && w.Rejected != api.Conflict:
			c.find(ExactlyOnce, w.Sent, "batch %v was rejected as %s", w.ID, w.Rejected)
		case w.Acked != 0 && !w.isFile() && acked[w.ID]:
			c.find(ExactlyOnce, w.Acked, "two different batches were acknowledged as %v", w.ID)
		}
		if w.Attempts > 1 {
			c.report.Retried++
		}
		if w.Acked == 0 {
			continue
		}
		acked[w.ID] = true
		if c.report.Results += w.Results; w.isFile() {
			c.report.Files++
		} else {
			c.report.Batches++
		}
	}
}

type totals struct{ Batches, Results uint64 }

func (c *checker) checkAccounts() {
	want := map[string]totals{}
	for _, w := range c.Writes {
		if t := want[w.ID.Agent]; w.Acked != 0 && !w.isFile() {
			want[w.ID.Agent] = totals{t.Batches + 1, t.Results + w.Results}
		}
	}
	for agent, made := range c.Made {
		if want[agent].Results != made {
			c.find(ExactlyOnce, 0, "agent %s spooled %d results, and %d were acknowledged", agent, made, want[agent].Results)
		}
	}
	for i := range c.Final {
		a := &c.Final[i]
		total := c.Before + c.report.Results
		if a.Status.ResultsCounted != total {
			c.find(ExactlyOnce, 0, "%s counts %d results, and %d were acknowledged", a.Node, a.Status.ResultsCounted, total)
		}
		if recounted := a.Audit.Inherited + a.Audit.Recounted; recounted != total || len(a.Audit.Problems) > 0 {
			c.find(ExactlyOnce, 0, "the audit of %s finds %d of %d results, and the problems %q", a.Node, recounted, total, a.Audit.Problems)
		}
		c.checkShards(a)
		c.checkDamage(a)
		c.checkAgents(a, want)
		c.checkLinks(a)
	}
}

func (c *checker) checkShards(a *Account) {
	var differed uint64
	for _, s := range a.Status.Shards {
		if differed += s.Differed; s.Watermark < a.Status.Watermark {
			c.find(ExactlyOnce, 0, "the watermark of %s has passed that of %s", a.Node, s.ID)
		}
	}
	if differed > c.Spoilt {
		c.find(ExactlyOnce, 0, "%s knows of %d copies that differed, and %d were spoilt", a.Node, differed, c.Spoilt)
	}
}

// checkDamage wants no damage but the flipped bits, and those repaired unless every other copy is gone.
func (c *checker) checkDamage(a *Account) {
	found := slices.Clone(a.Audit.Repaired)
	for _, damage := range a.Audit.Damage {
		found = append(found, damage.Text)
		hasCopy := func(other Account) bool { return other.Node != a.Node && other.Audit.RawFrom <= damage.From }
		if c.report.Unrepaired++; damage.From == 0 || slices.ContainsFunc(c.Final, hasCopy) {
			c.find(ExactlyOnce, 0, "%s has not repaired %s", a.Node, damage.Text)
		}
	}
	for _, text := range found {
		if !slices.ContainsFunc(c.Rotted, func(path string) bool { return strings.Contains(text, path) }) {
			c.find(ExactlyOnce, 0, "%s has damaged its own disk: %s", a.Node, text)
		}
	}
}

func (c *checker) checkAgents(a *Account, want map[string]totals) {
	got := map[string]totals{}
	for _, agent := range a.Agents {
		got[agent.Name] = totals{agent.Batches, agent.Results}
	}
	for name, t := range want {
		if got[name] != t {
			c.find(ExactlyOnce, 0, "%s counts %+v for agent %s, and %+v were acknowledged", a.Node, got[name], name, t)
		}
	}
}

// checkLinks compares the known links with what was sent, and all links with the first node's.
func (c *checker) checkLinks(a *Account) {
	got := map[verdict.Link]LinkCount{}
	for _, l := range a.Links {
		got[l.Link] = l
	}
	for _, l := range c.Links {
		if got[l.Link] != l {
			c.find(ExactlyOnce, 0, "%s counts %d probes from %v to %v, and %d were sent", a.Node, got[l.Link].Sent, l.Near, l.Far, l.Sent)
		}
	}
	if a.InSeries != nil && *a.InSeries != c.MarkedProbes() {
		c.find(ExactlyOnce, 0, "the series of %s have %d marked probes, and %d were sent", a.Node, *a.InSeries, c.MarkedProbes())
	}
	c.report.LinksChecked = len(c.Links)
	first := &c.Final[0]
	for _, l := range first.Links {
		if other := got[l.Link]; other.Sent != l.Sent || other.Lost != l.Lost {
			c.find(ExactlyOnce, 0, "%s has %+v, and %s has %+v", first.Node, l, a.Node, other)
		}
	}
}
