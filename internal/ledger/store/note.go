package store

import "bytes"

// SealNote returns the content of a small file that is kept beside the log: a JSON frame.
func SealNote[T any](note T) []byte { return preambleFrame(note) }

// OpenNote undoes SealNote.
func OpenNote[T any](content []byte) (T, error) {
	note, _, err := readPreamble[T](bytes.NewReader(content))
	return note, err
}
