package recording

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/valyala/fastjson"

	"hopscope/internal/model/evidence"
)

// parser turns JSON values into records, and reuses its memory.
type parser struct {
	json    fastjson.Parser
	records []Record
	summary Summary
	hops    []evidence.Hop
	rtts    []time.Duration
	content []byte
	names   map[string]string
	reading reading
	// earlier reads a value again as past releases did.
	earlier *parser
}

func (p *parser) reset() {
	p.records, p.hops, p.rtts, p.summary = p.records[:0], p.hops[:0], p.rtts[:0], Summary{}
	p.names = map[string]string{}
}

func (p *parser) skip(reason string) { p.summary.skip(reason, 1) }

// parse adds the records of one value, from whichever tool wrote it.
func (p *parser) parse(text []byte) error {
	value, err := p.json.ParseBytes(text)
	if err != nil {
		return syntaxError(text, err)
	}
	first := len(p.records)
	switch {
	case value.Type() != fastjson.TypeObject:
		err = fmt.Errorf("a record is a JSON object, but this is a JSON %s", value.Type())
	case has(value, "agent"):
		err = p.native(value)
	case has(value, "prb_id"), has(value, "msm_id"):
		err = p.atlas(value, text)
	case has(value, "report"):
		err = p.mtr(text)
	case isScamper(value):
		err = p.scamper(value, text)
	case value.Exists("TracerouteCallerVersion"):
		p.skip("M-Lab metadata line")
	default:
		err = p.native(value)
	}
	if err != nil {
		return err
	}
	for i := first; i < len(p.records); i++ {
		record := &p.records[i]
		if err := record.validate(); err != nil {
			return err
		}
		record.digest = p.digestOf(record)
		p.summary.count(record)
	}
	return nil
}

// syntaxError names the usual causes, and otherwise asks the standard parser, whose messages are clearer.
func syntaxError(text []byte, fallback error) error {
	length, err := objectLength(text)
	switch {
	case bytes.IndexByte(text, 0) >= 0:
		return errors.New("there are NUL bytes here: the file is damaged, is not text, or is UTF-16 with no byte order mark")
	case !bytes.HasPrefix(text, []byte("{")):
		return fmt.Errorf("not JSON: a record is a JSON object, but this starts with %.30q", text)
	case err != nil:
		return err
	case length > 0 && length < len(text) && json.Valid(text[:length]):
		return fmt.Errorf("%.10q follows the record; each needs a line of its own, ended by LF or CRLF", text[length:])
	case length == 0 && !bytes.HasSuffix(text, []byte("}")):
		return errors.New("not JSON: the record is cut short")
	}
	return cmp.Or(decode(text, new(json.RawMessage)), fmt.Errorf("not JSON: %.200s", fallback.Error()))
}

// decode reads text into a struct, and says where it could not.
func decode(text []byte, into any) error {
	err := json.Unmarshal(text, into)
	at := func(offset int64, err error) error {
		return &lineError{bytes.Count(text[:offset], []byte("\n")), err}
	}
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		column := int(syntax.Offset) - bytes.LastIndexByte(text[:syntax.Offset], '\n') - 1
		return at(syntax.Offset, fmt.Errorf("not JSON at column %d: %w", column, err))
	}
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return at(wrong.Offset, fmt.Errorf("%s cannot be the %.80s", wrong.Field, wrong.Value))
	}
	return err
}

var numberField = regexp.MustCompile(`("\s*:\s*)("?)(-?(?:0|[1-9]\d*)(?:\.\d+)?(?:[eE][-+]?\d+)?)("?)`)

// decodeLoosely is decode for files in which a number may be in quotes, as some versions of a tool
// write it, or a whole one may be 5.0, as it is after passing through a table.
func decodeLoosely(text []byte, into any) error {
	if decode(text, into) == nil {
		return nil
	}
	return decode(numberField.ReplaceAllFunc(text, plainNumber), into)
}

func plainNumber(field []byte) []byte {
	parts := numberField.FindSubmatch(field)
	colon, number := parts[1], parts[3]
	if len(parts[2]) != len(parts[4]) {
		return field // It is only the start of a string.
	}
	if n, err := strconv.ParseFloat(string(number), 64); err == nil && n == math.Trunc(n) && math.Abs(n) < 1<<53 {
		number = strconv.AppendInt(nil, int64(n), 10)
	}
	return fmt.Appendf(nil, "%s%*s", colon, len(field)-len(colon), number)
}

// has takes a null for an absent field, as a table's export writes one.
func has(value *fastjson.Value, key string) bool {
	field := value.Get(key)
	return field != nil && field.Type() != fastjson.TypeNull
}

func (p *parser) addTrace(def evidence.FlowDef, trace evidence.Trace) {
	p.records = append(p.records, Record{Def: def, IsTrace: true, Trace: trace})
}

func (p *parser) addProbes(def evidence.FlowDef, probes evidence.Probes) {
	if probes.Sent == 0 && len(probes.RTTs) == 0 {
		p.skip("measurement that sent nothing")
		return
	}
	p.records = append(p.records, Record{Def: def, Probes: probes})
}

// addrOf returns the zero Addr for anything but an address.
func addrOf(text string) netip.Addr {
	addr, _ := netip.ParseAddr(text)
	return addr.Unmap().WithZone("")
}

// protoOf returns 0 for an unknown protocol.
func protoOf(name string) evidence.Proto {
	switch strings.ToLower(name) {
	case "udp":
		return evidence.UDP
	case "tcp":
		return evidence.TCP
	case "icmp", "icmp6", "icmpv6":
		return evidence.ICMP
	}
	return 0
}
