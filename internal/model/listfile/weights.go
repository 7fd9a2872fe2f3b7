package listfile

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
)

// maxWeight keeps the sum of any list finite. Every share of an infinite one is 0.
const maxWeight = 1e300

// numberStyle is what a file shows of its decimal mark. Alone, 1.500 and 1,500 may each be 1.5 or 1500.
type numberStyle struct {
	points, commas, semicolons, stored bool
}

var (
	eitherWay = regexp.MustCompile(`^[1-9]\d{0,2}[.,]\d{3}$`)
	// These have their thousands marked, and the other mark before any decimals.
	groupedByCommas = regexp.MustCompile(`^[1-9]\d{0,2}(,\d{3})+(\.\d+)?$`)
	groupedByPoints = regexp.MustCompile(`^[1-9]\d{0,2}(\.\d{3})+(,\d+)?$`)
	groupedByBlanks = regexp.MustCompile(`^[1-9]\d{0,2}([ '’\x{a0}\x{202f}]\d{3})+([.,]\d+)?$`)
	dropBlanks      = strings.NewReplacer(" ", "", "'", "", "’", "", "\u00a0", "", "\u202f", "")
)

// decimalMark returns the mark that a number shows its writer to use, or 0.
func decimalMark(number string) byte {
	at := strings.LastIndexAny(number, ".,")
	switch {
	case at < 0 || eitherWay.MatchString(number):
		return 0
	case groupedByCommas.MatchString(number):
		return '.'
	case groupedByPoints.MatchString(number):
		return ','
	}
	return number[at]
}

func bare(text string) (number string, percent bool) {
	number, percent = strings.CutSuffix(text, "%")
	if number = strings.TrimFunc(number, isBlank); strings.ContainsAny(number, " '’\u00a0\u202f") && groupedByBlanks.MatchString(number) {
		number = dropBlanks.Replace(number)
	}
	return number, percent
}

func (s *numberStyle) learn(text string, separator rune) {
	number, _ := bare(text)
	mark := decimalMark(number)
	s.points, s.commas, s.semicolons = s.points || mark == '.', s.commas || mark == ',', s.semicolons || separator == ';'
}

// markOf returns the decimal mark to read a number by, or 0 if there is no telling.
func (s *numberStyle) markOf(number string) byte {
	point := strings.Contains(number, ".")
	switch mark := decimalMark(number); {
	case mark != 0:
		return mark
	case !point && !strings.Contains(number, ","), s.points && !s.commas:
		return '.'
	case s.commas && !s.points:
		return ','
	// Spreadsheets separate by semicolons where the comma is the decimal mark.
	case point && (s.stored || !s.commas && !s.semicolons):
		return '.'
	}
	return 0
}

func (s *numberStyle) weight(text string) (float64, error) {
	if text == "" {
		return 1, nil
	}
	number, percent := bare(text)
	mark := s.markOf(number)
	switch {
	case mark == 0:
		whole, decimals := number[:len(number)-4], number[len(number)-3:]
		return 0, fmt.Errorf("weight %q is ambiguous; write %s or %s", text, whole+decimals, whole+"."+decimals+"0")
	case mark == '.' && strings.Contains(number, ",") && groupedByCommas.MatchString(number):
		number = strings.ReplaceAll(number, ",", "")
	case mark == ',' && groupedByPoints.MatchString(number):
		number = strings.ReplaceAll(number, ".", "")
	}
	weight, err := strconv.ParseFloat(strings.Replace(number, ",", ".", 1), 64)
	if err != nil || !(weight >= 0) || math.IsInf(weight, 0) {
		return 0, notWeight(text)
	}
	if weight > maxWeight && !s.stored {
		return 0, fmt.Errorf("weight %.80q is too large to add up; scale all weights down", text)
	}
	if percent {
		weight /= 100
	}
	return weight, nil
}
