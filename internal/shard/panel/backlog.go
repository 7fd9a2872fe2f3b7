package panel

import (
	"time"

	"hopscope/internal/model/seam"
	"hopscope/internal/shard/topo"
)

// backlogAfter is the age at which a recorded result shows that an import has brought many seconds at once.
const backlogAfter = 5 * time.Second

// backlog takes an import's probes out of the steady rates, and counts them by step.
func (d *Desk) backlog() (steps []seam.Backlog) {
	late := false
	for _, item := range d.Tally.News.Items {
		late = late || item.Recent && d.Tally.Now.Sub(item.At) > backlogAfter && d.Map.Flows[item.Flow].Recorded
	}
	if !late {
		return nil
	}
	index := map[seam.Step]int{}
	for id := range topo.FlowID(len(d.Flows)) {
		counts := &d.Tally.Flows[id]
		if counts.Unrated == 0 || !d.Map.Flows[id].Recorded || !d.shown(id) {
			continue
		}
		for _, step := range d.view(id).Steps() {
			if _, ok := index[step]; !ok {
				index[step], steps = len(steps), append(steps, seam.Backlog{Step: step})
			}
			steps[index[step]].Sent += counts.Unrated
		}
		counts.Unrated = 0
	}
	return steps
}
