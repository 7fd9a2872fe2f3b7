package store

import "slices"

// The terms of trimmed entries are remembered, and travel in checkpoints. They tell whether
// a node that has been away for longer than the log reaches holds the same history.
const rememberedTerms = 2048

// termsUpTo returns where each remembered term begins, up to entry i of the log.
func (x *index) termsUpTo(i uint64) []Position {
	terms := slices.Concat(x.trimmedTerms, []Position{x.base}, x.terms)
	terms = slices.DeleteFunc(terms, func(p Position) bool { return p.Index > i })
	terms = slices.CompactFunc(terms, func(a, b Position) bool { return a.Term == b.Term })
	return terms[max(len(terms)-rememberedTerms, 0):]
}

// remember takes the terms before the log's base from a checkpoint.
func (x *index) remember(c checkpoint) {
	x.trimmedTerms = slices.DeleteFunc(slices.Clone(c.Terms), func(p Position) bool { return p.Index > x.base.Index })
	x.openings = x.openings.after(c.Openings)
}

// Terms returns where each remembered term of the log begins.
func (s *Store) Terms() []Position {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.log.termsUpTo(s.log.last.Index)
}

// TermOf returns the term of entry i, even if that is trimmed, or 0 if it is unknown.
func (s *Store) TermOf(i uint64) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.log.spans(i) {
		return s.log.position(i).Term
	}
	for _, p := range slices.Backward(s.log.trimmedTerms) {
		if p.Index <= i && i < s.log.base.Index {
			return p.Term
		}
	}
	return 0
}
