package listfile

import (
	"fmt"
	"regexp"
	"strings"
)

const pathNumber = `(?i:ASN?)?\d+`

var (
	// pathRest matches what a router prints after a path's first AS: more numbers and sets, and an origin code.
	pathRest = regexp.MustCompile(`^([{(\[]?` + pathNumber + `[})\]]?([ ,;|_]+|$))+(?i:[ie?]|igp|egp|incomplete)?$`)
	// pathThenName matches a path before a name. A name may start with one short number, as "360 Net" does.
	pathThenName = regexp.MustCompile(`^(` + pathNumber + `[ ,;|]+` + pathNumber + `|\d{5,}|(?i:ASN?)\d+)[ ,;|]`)
	shortNumber  = regexp.MustCompile(`^\d{1,3}$`)
)

// A pathFinder tells AS paths from origins. The first AS of a path is the upstream, which would be blamed for all networks behind it.
type pathFinder struct {
	// whois is set under the header of a bulk whois answer, which puts spaces between a prefix's origins.
	whois bool
	// header is set if spaces cut the header's "AS path" in two, so that it seems to name an AS number.
	header bool
	// certain is set by a line that can only be a path.
	certain bool
	// longer counts the lines with more than one AS number or with a name, and paths those that read as a path.
	longer, paths int
	first         row
}

func (p *pathFinder) noteHeader(header, _ row, comment bool) error {
	words := strings.ToLower(strings.Join(strings.Fields(header.text), " "))
	p.whois = strings.Contains(words, "| bgp prefix |") && !strings.Contains(words, "path")
	p.header = header.separator == ' ' && strings.HasSuffix(words, " as path") && !comment
	return nil
}

func (p *pathFinder) take(r row, f fields) {
	asn, name := strings.TrimLeft(f[asnColumn], "ASNasn {"), f[nameColumn]
	spaced := !p.whois && strings.Contains(asn, " ") && !strings.Contains(f[asnColumn], "{")
	if !spaced && !p.header && name == "" {
		return
	}
	p.longer++
	if spaced || p.header || continuesPath(r, f[asnColumn], name) {
		p.paths++
		if p.first.line == 0 {
			p.first = r
		}
	}
	// No name can explain spaces in the number's own cell.
	p.certain = p.certain || spaced
}

// continuesPath reports whether what stands in the name's place is the rest of a path.
func continuesPath(r row, asn, name string) bool {
	if !strings.ContainsAny(name[:1], "0123456789Aa{([") {
		return false
	}
	// Registries start some names with the network's own number.
	if word, _, _ := strings.Cut(name, " "); strings.TrimLeft(word, "ASNasn") == strings.TrimLeft(asn, "ASNasn") && !pathRest.MatchString(name) {
		return false
	}
	// A short number that is set apart from the AS number is a name.
	if shortNumber.MatchString(name) && (r.separator != ' ' || !whole.MatchString(asn)) {
		return false
	}
	return pathRest.MatchString(name) || pathThenName.MatchString(name)
}

// doubt refuses a list of paths. A table of the whole Internet has a few names that are numbers, so most must be.
func (p *pathFinder) doubt(name string) error {
	if p.paths == 0 || !p.certain && 2*p.paths < p.longer {
		return nil
	}
	return fmt.Errorf("%s:%d: this may be an AS path, which starts with the upstream; keep only its last number, "+
		"write several origins like 64500_64501, and put any other number in a column that a header names", name, p.first.line)
}
