package solve

// recount tells from its slots whether a member is dead, if it was saved by a release that did not note that.
func (m *member) recount() {
	if m.Probed != 0 || len(m.Arms) == 0 || m.Arms[0].TTL != 0 {
		return
	}
	for _, s := range m.Arms[0].Slots {
		all := s.Both
		all.add(s.OneWay, 1)
		m.Missed, m.Probed = (m.Missed+all.K)*oneIf(all.K == all.N), slotTime(s.At)
	}
}
