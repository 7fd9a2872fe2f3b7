package archive

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	bolt "go.etcd.io/bbolt"

	"hopscope/internal/base/fields"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/series"
)

// A period's rows lie in order, in chunks of about chunkBytes, each under its last row's key. As keys of their own they would
// take four times the room. A row is how many bytes its key shares with the one before, the rest after its length, and a cell.
// A chunk starts with the name of the one before, and ends with whether it is the last, so a reader can tell that one is missing.
const chunkBytes = 4 << 10

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	errChecksum = errors.New("a value is missing, or fails its checksum")
)

func blamePeriod(p period, err error) error {
	if errors.Is(err, errChecksum) {
		return damage{p}
	}
	return err
}

func checksum(key, value []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, value)
}

// putSealed ends the value with a checksum, as bbolt has none.
func putSealed(bucket *bolt.Bucket, key, value []byte) error {
	return bucket.Put(key, binary.LittleEndian.AppendUint32(value, checksum(key, value)))
}

func unseal(key, sealed []byte) ([]byte, error) {
	end := len(sealed) - crc32.Size
	if end < 0 || binary.LittleEndian.Uint32(sealed[end:]) != checksum(key, sealed[:end]) {
		return nil, errChecksum
	}
	return sealed[:end], nil
}

// chunk has the rows whose keys come after one, up to its name. If it is the last, there are no later ones.
type chunk struct {
	name, after, rows []byte
	last              bool
}

func openChunk(name, sealed []byte) (chunk, error) {
	body, err := unseal(name, sealed)
	if err != nil {
		return chunk{}, err
	}
	in := fields.NewReader(body[:len(body)-1])
	after := in.Take(in.UpTo(len(body), "bytes"))
	return chunk{name, after, in.Rest(), body[len(body)-1] == 1}, in.Err()
}

// seekChunk finds the one that a key falls in.
func seekChunk(cursor *bolt.Cursor, key series.Key) (chunk, error) {
	name, sealed := cursor.Seek([]byte(key))
	if name == nil {
		name, sealed = cursor.Last()
	}
	c, err := openChunk(name, sealed)
	if err == nil && (len(c.after) > 0 && string(c.after) >= string(key) || string(name) < string(key) && !c.last) {
		err = errChecksum
	}
	return c, err
}

// read visits rows until more is false. The key is valid only during the call.
func (c chunk) read(visit func(key []byte, c series.Cell) (more bool)) (err error) {
	var key []byte
	for in, more := fields.NewReader(c.rows), true; more && len(in.Rest()) > 0; {
		key = append(key[:in.UpTo(len(key), "shared bytes")], in.Take(in.UpTo(len(c.rows), "bytes"))...)
		cell := series.ReadCell(&in)
		err = in.Err()
		more = err == nil && visit(key, cell)
	}
	return err
}

// chunkWriter cuts rows that come in order into chunks.
type chunkWriter struct {
	bucket             *bolt.Bucket
	limit              int
	chunk, last, after []byte
	err                error
	pace               *pacer
}

func (w *chunkWriter) add(key []byte, c series.Cell) {
	if len(w.chunk) >= w.limit {
		w.flush(false)
	}
	if w.chunk == nil {
		w.chunk = append(binary.AppendUvarint(make([]byte, 0, chunkBytes*9/8), uint64(len(w.after))), w.after...)
	}
	shared := 0
	for shared < min(len(key), len(w.last)) && key[shared] == w.last[shared] {
		shared++
	}
	w.chunk = binary.AppendUvarint(binary.AppendUvarint(w.chunk, uint64(shared)), uint64(len(key)-shared))
	w.chunk, w.last = series.AppendCell(append(w.chunk, key[shared:]...), &c), append(w.last[:shared], key[shared:]...)
}

func (w *chunkWriter) flush(last bool) {
	var mark byte
	if last {
		mark = 1
	}
	if w.err == nil && len(w.chunk) > 0 {
		w.err = putSealed(w.bucket, w.last, append(w.chunk, mark))
	}
	w.chunk, w.last, w.after = nil, nil, w.last
	w.pace.breathe()
}

// mergeRows adds rows, which are in order, to the chunks that they fall in.
func mergeRows(bucket *bolt.Bucket, rows run, pace *pacer) error {
	for len(rows) > 0 {
		n := len(rows)
		c, err := seekChunk(bucket.Cursor(), rows[0].Key)
		if err != nil {
			return err
		}
		if !c.last {
			for n = 0; n < len(rows) && string(rows[n].Key) <= string(c.name); {
				n++
			}
		}
		if err := mergeChunk(bucket, c, rows[:n], pace); err != nil {
			return err
		}
		rows = rows[n:]
	}
	return nil
}

func mergeChunk(bucket *bolt.Bucket, old chunk, rows run, pace *pacer) (err error) {
	const rowBytes = 8
	w := chunkWriter{bucket: bucket, limit: chunkBytes, after: old.after, pace: pace}
	// Sums grow, and a chunk that was cut at the limit would shed a sliver each time.
	if len(old.rows) < 2*chunkBytes && len(rows)*rowBytes < 2*chunkBytes {
		w.limit = 4 * chunkBytes
	}
	if old.name != nil {
		err = errors.Join(bucket.Delete(old.name), old.read(func(key []byte, c series.Cell) bool {
			for ; len(rows) > 0 && string(rows[0].Key) < string(key); rows = rows[1:] {
				w.add([]byte(rows[0].Key), rows[0].Cell)
			}
			if len(rows) > 0 && string(rows[0].Key) == string(key) {
				c.Add(rows[0].Cell)
				rows = rows[1:]
			}
			w.add(key, c)
			return true
		}))
	}
	for _, row := range rows {
		w.add([]byte(row.Key), row.Cell)
	}
	w.flush(old.last)
	return errors.Join(err, w.err)
}

// scanStored visits a period's rows in a span, and returns how many there were.
func (t tx) scanStored(p period, span series.Span, visit func(series.Row)) (rows int, err error) {
	cursor, ended := t.periods.Bucket(p[:]).Cursor(), false
	at, err := seekChunk(cursor, span.First)
	for err == nil {
		err = at.read(func(key []byte, c series.Cell) bool {
			if string(key) < string(span.First) {
				return true
			}
			// A sum that was taken back leaves an empty row.
			if ended = span.Past(key); !ended && (c != series.Cell{} || p.level() > hours) {
				rows++
				visit(series.Row{Key: series.Key(key), Cell: c})
			}
			return !ended
		})
		if err != nil || ended || at.last {
			break
		}
		before := at.name
		if at, err = openChunk(cursor.Next()); string(at.after) != string(before) {
			err = errChecksum
		}
	}
	return rows, blamePeriod(p, err)
}

// values visits all that a period holds, as it is stored, and checks that it is sound and whole.
// Only the sum shows a write that the disk has lost, since what it left has a sound checksum.
func (t tx) values(p period, visit func(key, sealed []byte)) error {
	var before chunk
	missing := t.summary(p).Sent
	err := t.periods.Bucket(p[:]).ForEach(func(key, sealed []byte) error {
		if visit(key, sealed); p.hasRecords() {
			_, err := unseal(key, sealed)
			missing--
			return err
		}
		c, err := openChunk(key, sealed)
		if string(c.after) != string(before.name) {
			return errChecksum
		}
		before = c
		return errors.Join(err, c.read(func(_ []byte, cell series.Cell) bool {
			missing -= cell.Sent
			return true
		}))
	})
	if err != nil || missing != 0 || !p.hasRecords() && !before.last {
		return damage{p}
	}
	return nil
}

// putRecord stores a value under a key of its own, and counts it.
func (t tx) putRecord(l level, stamp clock.Time, key, value []byte) error {
	p, added := l.at(stamp), summary{Stamp: stamp, Sent: 1}
	if bucket := t.periods.Bucket(p[:]); bucket != nil && bucket.Get(key) != nil {
		added.Sent = 0
	}
	bucket, err := t.touch(p, added)
	if err != nil {
		return err
	}
	return putSealed(bucket, key, value)
}
