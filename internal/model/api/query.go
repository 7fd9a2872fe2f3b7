package api

import (
	"fmt"
	"maps"
	"net/netip"
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"strings"
)

// The sizes of a page.
const (
	DefaultPageSize = 50
	MaxPageSize     = 500
)

// Query selects flows or links. Each field that is set narrows it.
type Query struct {
	Prefix netip.Prefix
	Site   string
	// Addr is a router's address or a destination.
	Addr      netip.Addr
	Near, Far netip.Addr
	ASN       uint32

	Offset, Limit int
}

// ParseQuery reads the parameters of a paged look-up.
func ParseQuery(values url.Values, allowed ...string) (Query, error) {
	return ParseFilter(values, append(allowed, "offset", "limit")...)
}

// ParseFilter reads a request's parameters. It refuses one that is not among those allowed, or
// is given twice, since ignoring it would answer a different question. Any that are no field of Query are the caller's to read.
func ParseFilter(values url.Values, allowed ...string) (Query, error) {
	q := Query{Limit: DefaultPageSize}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		switch texts := values[name]; {
		case len(allowed) == 0:
			return q, fmt.Errorf("there is no %q parameter here, nor any other", name)
		case !slices.Contains(allowed, name):
			return q, fmt.Errorf("there is no %q parameter here; there are %s", name, strings.Join(allowed, ", "))
		case len(texts) > 1:
			return q, fmt.Errorf("the %s parameter is given more than once", name)
		case texts[0] != "":
			if err := q.set(name, texts[0]); err != nil {
				return q, fmt.Errorf("the %s parameter: %w", name, err)
			}
		}
	}
	q.Addr, q.Near, q.Far = q.Addr.Unmap(), q.Near.Unmap(), q.Far.Unmap()
	return q, nil
}

// Encode gives the parameters that ParseQuery reads.
func (q Query) Encode() string {
	values := url.Values{}
	for name, value := range map[string]any{
		"prefix": q.Prefix, "site": q.Site, "addr": q.Addr, "near": q.Near, "far": q.Far, "asn": q.ASN, "offset": q.Offset, "limit": q.Limit,
	} {
		if !reflect.ValueOf(value).IsZero() {
			values.Set(name, fmt.Sprint(value))
		}
	}
	return values.Encode()
}

func (q *Query) set(name, text string) (err error) {
	switch name {
	case "prefix":
		q.Prefix, err = ParsePrefix(text)
	case "site":
		q.Site = text
	case "addr":
		q.Addr, err = netip.ParseAddr(text)
	case "near":
		q.Near, err = netip.ParseAddr(text)
	case "far":
		q.Far, err = netip.ParseAddr(text)
	case "asn":
		q.ASN, err = parseASN(text)
	case "offset":
		q.Offset, err = parseCount(text, 0, 1<<30)
	case "limit":
		q.Limit, err = parseCount(text, 1, MaxPageSize)
	}
	return err
}

func parseCount(text string, least, most int) (int, error) {
	n, err := strconv.Atoi(text)
	if err != nil || n < least || n > most {
		return 0, fmt.Errorf("%q is not a number from %d to %d", text, least, most)
	}
	return n, nil
}

func parseASN(text string) (uint32, error) {
	asn, err := strconv.ParseUint(strings.TrimSpace(strings.TrimPrefix(strings.ToUpper(text), "AS")), 10, 32)
	if err != nil || asn == 0 {
		return 0, fmt.Errorf("%q is not an AS number", text)
	}
	return uint32(asn), nil
}

// ParsePrefix reads a prefix, or an address as the prefix that holds only it.
func ParsePrefix(text string) (netip.Prefix, error) {
	if addr, err := netip.ParseAddr(text); err == nil {
		return addr.Unmap().Prefix(addr.Unmap().BitLen())
	}
	prefix, err := netip.ParsePrefix(text)
	if err != nil {
		return prefix, fmt.Errorf("%q is not a prefix or an address", text)
	}
	return prefix.Masked(), nil
}

// Page says which part of a long list an answer holds.
type Page struct {
	Total int `json:"total"`
	// Next is the offset of the next page, or 0 on the last.
	Next int `json:"next_offset,omitempty"`
}

// PageOf returns the part of a list that the query asks for.
func PageOf[T any](all []T, q Query) ([]T, Page) {
	from := min(q.Offset, len(all))
	to := min(from+q.Limit, len(all))
	page := Page{Total: len(all)}
	if to < len(all) {
		page.Next = to
	}
	return append([]T{}, all[from:to]...), page
}
