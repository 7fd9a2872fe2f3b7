package recording

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// Writer writes batches as full records. It is safe for concurrent use, but
// each agent's batches must come in order, as they share flow definitions.
type Writer struct {
	mu      sync.Mutex
	out     *bufio.Writer
	closers []io.Closer
	senders map[evidence.BatchID]*sender
}

// sender is one incarnation of an agent.
type sender struct {
	site string
	// flows holds each flow's fields as text.
	flows map[evidence.Ref]string
}

// NewWriter writes plain JSON Lines to w.
func NewWriter(w io.Writer) *Writer {
	return &Writer{out: bufio.NewWriterSize(w, 256<<10), senders: map[evidence.BatchID]*sender{}}
}

// Create writes to a new file, with gzip if its name ends in .gz.
func Create(path string) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	w := NewWriter(file)
	w.closers = []io.Closer{file}
	if strings.HasSuffix(path, ".gz") {
		packed := gzip.NewWriter(file)
		w.out.Reset(packed)
		w.closers = []io.Closer{packed, file}
	}
	return w, nil
}

// Write writes a batch's traces and probes. It does not keep b.
func (w *Writer) Write(b *evidence.Batch) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	flows := w.define(b)
	write := func(kind string, ref evidence.Ref, when clock.Time, rest func([]byte) []byte) error {
		flow, ok := flows[ref]
		if !ok {
			return fmt.Errorf("agent %q has not defined flow %d", b.ID.Agent, ref)
		}
		line := append(append(append(w.out.AvailableBuffer(), `{"type":"`...), kind...), `","time":`...)
		line = strconv.AppendFloat(line, float64(when/1e3)/1e6, 'f', -1, 64)
		_, err := w.out.Write(append(rest(append(line, flow...)), "}\n"...))
		return err
	}
	for i := range b.Traces {
		t := &b.Traces[i]
		if err := write("trace", t.Flow, t.Time, func(line []byte) []byte { return appendTrace(line, t) }); err != nil {
			return err
		}
	}
	for i := range b.Probes {
		p := &b.Probes[i]
		if err := write("probes", p.Flow, p.Time, func(line []byte) []byte { return appendProbes(line, p) }); err != nil {
			return err
		}
	}
	return nil
}

// define notes a batch's flows, and returns all that its records may use.
func (w *Writer) define(b *evidence.Batch) map[evidence.Ref]string {
	id := evidence.BatchID{Agent: b.ID.Agent, Incarnation: b.ID.Incarnation}
	from := w.senders[id]
	if from == nil || b.Recorded {
		from = &sender{flows: map[evidence.Ref]string{}}
		w.senders[id] = from
	}
	if b.Hello != nil {
		from.site = b.Hello.Site
	}
	for _, def := range b.Flows {
		def.Agent, def.Site = cmp.Or(def.Agent, b.ID.Agent), cmp.Or(def.Site, from.site)
		from.flows[def.Ref] = flowText(&def)
	}
	return from.flows
}

// Flush writes what is buffered.
func (w *Writer) Flush() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.out.Flush()
}

// Close flushes, and closes the file if Create opened it.
func (w *Writer) Close() error {
	err := w.Flush()
	for _, closer := range w.closers {
		err = errors.Join(err, closer.Close())
	}
	return err
}

func flowText(def *evidence.FlowDef) string {
	// Marshalling a string cannot fail.
	agent, _ := json.Marshal(def.Agent)
	site, _ := json.Marshal(def.Site)
	f := &def.Flow
	text := fmt.Appendf(nil, `,"agent":%s,"site":%s,"src":"%s","dst":"%s","proto":"%s","sport":%d,"dport":%d`,
		agent, site, f.Src, f.Dst, f.Proto.String(), f.SrcPort, f.DstPort)
	text = appendNonZero(appendNonZero(text, "class", uint32(f.Class)), "label", f.Label)
	text = appendNonZero(text, "size", uint32(f.Size))
	return string(appendIfTrue(text, "loose", def.Loose))
}

func appendTrace(line []byte, t *evidence.Trace) []byte {
	line = append(appendKey(line, "hops"), '[')
	for i := range t.Hops {
		hop := &t.Hops[i]
		if i > 0 {
			line = append(line, ',')
		}
		line = strconv.AppendUint(append(line, `{"ttl":`...), uint64(hop.TTL), 10)
		if hop.Addr.IsValid() {
			line = append(hop.Addr.AppendTo(append(line, `,"addr":"`...)), '"')
		}
		if hop.RTT != 0 {
			line = appendMs(appendKey(line, "rtt_ms"), hop.RTT)
		}
		line = appendNonZero(line, "reply_ttl", uint32(hop.ReplyTTL))
		for _, field := range hopFlagFields {
			line = appendIfTrue(line, field.name, hop.Flags&field.flag != 0)
		}
		line = append(line, '}')
	}
	return strconv.AppendBool(append(line, `],"reached":`...), t.Reached)
}

func appendProbes(line []byte, p *evidence.Probes) []byte {
	line = appendNumber(appendNonZero(line, "ttl", uint32(p.TTL)), "sent", p.Sent)
	if p.OneWay {
		line = appendNumber(line, "arrived", p.Arrived)
	}
	line = append(appendKey(line, "rtt_ms"), '[')
	for i, rtt := range p.RTTs {
		if i > 0 {
			line = append(line, ',')
		}
		line = appendMs(line, rtt)
	}
	return append(line, ']')
}

func appendKey(line []byte, key string) []byte {
	return append(append(append(line, `,"`...), key...), `":`...)
}

func appendNumber(line []byte, key string, n uint32) []byte {
	return strconv.AppendUint(appendKey(line, key), uint64(n), 10)
}

func appendNonZero(line []byte, key string, n uint32) []byte {
	if n == 0 {
		return line
	}
	return appendNumber(line, key, n)
}

func appendIfTrue(line []byte, key string, set bool) []byte {
	if !set {
		return line
	}
	return append(appendKey(line, key), "true"...)
}

func appendMs(line []byte, d time.Duration) []byte {
	return strconv.AppendFloat(line, float64(max(d, 0).Microseconds())/1e3, 'f', -1, 64)
}
