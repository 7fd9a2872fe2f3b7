package server

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"hopscope/internal/model/api"
)

const (
	smallBody = 16 << 10

	// A client has this long to move a body, plus a second for each slowestRate bytes.
	transferTimeout = 15 * time.Second
	slowestRate     = 256 << 10
)

// bodyLimit describes one kind of request body.
type bodyLimit struct {
	bytes int64
	// expansion is about how much larger the body becomes when it is parsed.
	expansion int64
}

var (
	batchBody   = bodyLimit{api.MaxBatchBytes, 16}
	chunkBody   = bodyLimit{int64(api.MaxChunkBytes), 16}
	settingBody = bodyLimit{api.MaxSettingBytes, 3}
	commandBody = bodyLimit{smallBody, 1}
)

func transferDeadline(size int64) time.Time {
	return time.Now().Add(transferTimeout + time.Duration(size/slowestRate)*time.Second)
}

// withBody reads a request's body into buf and hands it to use, which must not keep it.
func (n *Node) withBody(w http.ResponseWriter, r *http.Request, limit bodyLimit, buf *bytes.Buffer, use func([]byte) error) error {
	size, encoding := r.ContentLength, r.Header.Get("Content-Encoding")
	switch {
	case size > limit.bytes:
		return tooLarge(limit)
	case encoding != "" && encoding != "gzip":
		return api.Errorf(api.Invalid, "the only content encoding understood is gzip")
	case size < 0 || encoding != "":
		size = limit.bytes
	default:
		buf.Grow(int(min(size, smallBody)) + bytes.MinRead)
	}
	body := &paidBody{budget: &n.evidenceBodies, claim: claim{cut: func() {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now()) // It fails only on a dead connection.
	}}}
	if limit == settingBody {
		body.budget = &n.listBodies
	}
	if size > smallBody {
		defer body.budget.release(&body.claim)
		extend(w, transferDeadline(size))
	}
	err := readBody(w, r, limit, body, buf)
	if err == nil {
		err = body.pay(limit.expansion, true)
	}
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return tooLarge(limit)
	}
	if err != nil {
		return unreadable(err)
	}
	return use(buf.Bytes())
}

var errNoRoom = errors.New("too many large requests are in progress")

// paidBody draws on a budget as it is read.
type paidBody struct {
	io.Reader
	budget *budget
	claim  claim
	size   int64
}

func (b *paidBody) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	b.size += int64(n)
	const bufferGrowth = 2
	return n, cmp.Or(b.pay(bufferGrowth, false), err)
}

func (b *paidBody) pay(expansion int64, whole bool) error {
	if b.size > smallBody && !b.budget.hold(&b.claim, b.size*expansion, whole, time.Now()) {
		return errNoRoom
	}
	return nil
}

// readBody applies the limit both before and after gzip, which stops a bomb.
func readBody(w http.ResponseWriter, r *http.Request, limit bodyLimit, paid *paidBody, buf *bytes.Buffer) error {
	body := http.MaxBytesReader(w, r.Body, limit.bytes)
	if r.Header.Get("Content-Encoding") != "" {
		unzipped, err := gzip.NewReader(body)
		if err != nil {
			return err
		}
		body = http.MaxBytesReader(w, unzipped, limit.bytes)
	}
	paid.Reader = body
	_, err := buf.ReadFrom(paid)
	return err
}

// unreadable must not call a body invalid because the network failed: an agent
// never sends an invalid batch again.
func unreadable(err error) error {
	if errors.Is(err, errNoRoom) {
		return busy(0, "%v", err)
	}
	if _, ok := errors.AsType[net.Error](err); ok || errors.Is(err, io.ErrUnexpectedEOF) {
		return throttled(0, "the body did not arrive whole: %v", err)
	}
	return api.Errorf(api.Invalid, "cannot read the body: %v", err)
}

func tooLarge(limit bodyLimit) error {
	return api.Errorf(api.TooLarge, "the body is over the limit of %d bytes", limit.bytes)
}

// extend moves the connection's deadlines. The zero time lifts them.
func extend(w http.ResponseWriter, deadline time.Time) {
	// These fail only on a connection that is already dead.
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(deadline)
	_ = control.SetWriteDeadline(deadline)
}
