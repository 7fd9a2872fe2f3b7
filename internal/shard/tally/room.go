package tally

// A gap in an agent's batches makes all its flows keep notes for late traces, and a cluster that refuses batches opens gaps everywhere.
// So a shard's flows share the room for each kind of note. With less room a flow's notes are joined sooner, and
// more of its results are unplaced if a late trace moves it. None is lost, or counted on a link that it did not cross.
const (
	// A share takes 24 bytes, a sighting 32, and a stint about 130 with its links.
	allJournaled, allPaid, allSightings, allStints = 1 << 20, 1 << 21, 1 << 20, 1 << 20
	// leastRoom tells the times before, during and after a gap apart.
	leastRoom = 4
)

func roomEach(all, flows, most int) int { return min(max(all/(flows+1), leastRoom), most) }

func (t *Tally) journalRoom() int  { return roomEach(allJournaled, t.Journaled, mostShares) }
func (t *Tally) sightingRoom() int { return roomEach(allSightings, len(t.Sighted), mostSightings) }
func (t *Tally) stintRoom() int    { return roomEach(allStints, len(t.Pasts), mostStints) }

// paidRoom is for each list of shares in a flow's past.
func (t *Tally) paidRoom(p *Past) int {
	return roomEach(allPaid, len(t.Pasts)*(len(p.Stints)+1), mostShares)
}
