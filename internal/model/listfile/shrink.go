package listfile

const (
	// A list that loses over mostShrinkage of its entries was more likely cut short than edited.
	mostShrinkage = 0.25
	// Up to editedByHand entries may go from any list, or each edit of a short one would need a confirmation.
	editedByHand = 10
)

// LosesMuch reports whether a change needs an operator's word.
func LosesMuch(had, lost int) bool {
	return lost > editedByHand && float64(lost) > mostShrinkage*float64(had)
}
