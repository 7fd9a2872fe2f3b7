package express

import (
	"bufio"
	"bytes"
	"net/textproto"
	"slices"
	"strconv"
	"strings"
)

// framing comes first among a lane's headers.
var framing = []string{"Host", "Content-Length"}

const (
	hostAt = iota
	lengthAt
)

var endOfHead = []byte("\r\n\r\n")

// readHead makes x the next request. It returns false, having consumed nothing, unless that has the lane's form.
// It waits for no more bytes: a head that comes in pieces is rare, and net/http's.
func (l *Lane) readHead(in *bufio.Reader, x *exchange) bool {
	buffered, _ := in.Peek(in.Buffered())
	end := bytes.Index(buffered, endOfHead)
	if end < len(l.line) || !bytes.HasPrefix(buffered, l.line) {
		return false
	}
	clear(x.values)
	clear(x.request.Header)
	for line := range strings.SplitSeq(string(buffered[len(l.line):end]), "\r\n") {
		name, value, _ := strings.Cut(line, ": ")
		at := slices.Index(l.form.Headers, name)
		if at < 0 {
			at = slices.Index(l.form.Headers, textproto.CanonicalMIMEHeaderKey(name))
		}
		if at < 0 || x.values[at] != "" || !plain(value) {
			return false
		}
		x.values[at] = value
		if at != hostAt {
			x.request.Header[l.form.Headers[at]] = x.values[at : at+1 : at+1]
		}
	}
	length, err := strconv.ParseUint(x.values[lengthAt], 10, 63)
	if err != nil || int64(length) > l.form.MaxBody || x.values[hostAt] != x.request.Host {
		return false
	}
	_, _ = in.Discard(end + len(endOfHead)) // They are buffered.
	x.request.ContentLength = int64(length)
	x.body = body{in: in, left: int(length)}
	x.request.Body = &x.body
	return true
}

// plain reports whether a value is printable ASCII with nothing to trim.
func plain(value string) bool {
	for i := range len(value) {
		if value[i] < ' ' || value[i] > '~' {
			return false
		}
	}
	return value != "" && value[0] != ' ' && value[len(value)-1] != ' '
}
