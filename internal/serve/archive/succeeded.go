package archive

import (
	"time"

	"hopscope/internal/model/verdict"
)

// retested is how long a name must have stood. A wrong one seldom outlasts so many trials.
const retested = time.Minute

// untilSucceeded ends a merged spell where its heir began, if its name had long stood by then. The heir is charged nothing before that.
func (t tx) untilSucceeded(now Present, spell []verdict.Verdict) ([]verdict.Verdict, error) {
	last, end := &spell[len(spell)-1], len(spell)
	for end > 0 && spell[end-1].State != verdict.Named {
		end--
	}
	if last.MergedInto == "" || end == 0 || end == len(spell) {
		return spell, nil
	}
	heirs, err := readJSON[verdict.Verdict](t, last.MergedInto+briefPart)
	for v := range now.versions {
		if v.ID == last.MergedInto {
			heirs = append(heirs, *v)
		}
	}
	name, until := spell[end-1], spell[end].Watermark
	for i := range heirs {
		until = min(until, heirs[i].Began())
	}
	first := end - 1
	for first > 0 && spell[first-1].Claim() == name.Claim() {
		first--
	}
	if len(heirs) == 0 || until.Sub(spell[first].Watermark) < retested || spell[end].ReasonCode != verdict.Refuted && spell[end].ReasonCode != verdict.Merged {
		return spell, err
	}
	name.Measured, name.Watermark = until, spell[end].Watermark
	name.Close(verdict.Expired, verdict.Closing{At: name.Watermark})
	return append(spell[:end:end], name), err
}
