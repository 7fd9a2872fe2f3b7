package express

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"
)

const (
	// An answer up to smallBytes goes in one write with its head, and leaves its buffer for the next.
	smallBytes = 64 << 10
	// A larger one gets a second more for each slowestRate bytes.
	slowestRate = 256 << 10
)

// exchange is a connection's request and its http.ResponseWriter, used again for each.
type exchange struct {
	request *http.Request
	values  []string
	body    body

	header http.Header
	status int
	// answer is nil until the handler writes.
	answer *bytes.Buffer
}

// Buffers are shared, since a connection's own would have left the processor's cache by its next request.
var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func newExchange(ctx context.Context, first *http.Request, headers int) *exchange {
	request := first.WithContext(ctx)
	request.Header = make(http.Header, headers)
	return &exchange{request: request, values: make([]string, headers), header: http.Header{}}
}

func (x *exchange) Header() http.Header { return x.header }

func (x *exchange) WriteHeader(status int) { x.status = cmp.Or(x.status, status) }

func (x *exchange) Write(p []byte) (int, error) {
	x.WriteHeader(http.StatusOK)
	if x.answer == nil {
		x.answer = buffers.Get().(*bytes.Buffer)
	}
	return x.answer.Write(p)
}

// finish sends the answer, and reports whether the connection can take another request.
func (x *exchange) finish(c net.Conn, timeout time.Duration) bool {
	_, _ = x.Write(nil) // A buffer takes anything.
	_, unread := x.body.in.Discard(x.body.left)
	if unread != nil {
		x.header.Set("Connection", "close")
	}
	out := buffers.Get().(*bytes.Buffer)
	x.writeHead(out)
	if size := x.answer.Len(); size > smallBytes {
		_ = c.SetWriteDeadline(time.Now().Add(timeout + time.Duration(size/slowestRate)*time.Second))
	} else {
		out.Write(x.answer.Next(size))
	}
	_, unsent := out.WriteTo(c)
	if unsent == nil {
		_, unsent = x.answer.WriteTo(c)
	}

	recycle(out)
	recycle(x.answer)
	x.answer, x.status = nil, 0
	clear(x.header)
	return unread == nil && unsent == nil
}

func (x *exchange) writeHead(out *bytes.Buffer) {
	line := append(out.AvailableBuffer(), "HTTP/1.1 "...)
	line = strconv.AppendInt(line, int64(x.status), 10)
	line = append(line, ' ')
	line = append(line, http.StatusText(x.status)...)
	line = append(line, "\r\nDate: "...)
	line = time.Now().UTC().AppendFormat(line, http.TimeFormat)
	line = append(line, "\r\nContent-Length: "...)
	line = strconv.AppendInt(line, int64(x.answer.Len()), 10)
	out.Write(append(line, "\r\n"...))
	delete(x.header, "Content-Length")
	_ = x.header.Write(out) // A buffer takes anything.
	out.WriteString("\r\n")
}

func recycle(b *bytes.Buffer) {
	if b.Cap() <= 2*smallBytes {
		b.Reset()
		buffers.Put(b)
	}
}

// body is the rest of a request.
type body struct {
	in   *bufio.Reader
	left int
}

func (b *body) Read(p []byte) (int, error) {
	if b.left == 0 {
		return 0, io.EOF
	}
	n, err := b.in.Read(p[:min(len(p), b.left)])
	b.left -= n
	// A body that was cut short must not pass for a whole one.
	if errors.Is(err, io.EOF) && b.left > 0 {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

func (b *body) Close() error { return nil }
