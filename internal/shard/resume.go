package shard

// Resume readies the shard for a hub that has not had all of its reports, or whose directives it has not all had.
// It keeps the map and the counts, and takes nothing else as told or known. Results starts again from 0.
func (s *Shard) Resume() {
	s.Results, s.Viewed, s.Traced, s.Granted = 0, 0, true, false
	s.Chores = Chores{Prompt: true}
	clear(s.Routers)
	s.named = nil
	s.desk.CatchUp()
	s.desk.Resume()
	s.rollup.Resume()
	s.tryPlanner(s.planner.Resume)
}
