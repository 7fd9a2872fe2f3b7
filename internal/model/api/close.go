package api

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// SuffixClose follows a verdict's path, and takes a Close by POST.
const SuffixClose = "/close"

// maxNote keeps a verdict small enough for every answer and alert.
const maxNote = 1000

// Close asks to end a verdict with no proof of repair.
type Close struct {
	// Note says why, and must be given.
	Note string `json:"note"`
	// By says who asks. It is recorded beside the credential's name, or in its place if there is none.
	By string `json:"by,omitempty"`
}

// Validate refuses text that could not be shown on one line.
func (c Close) Validate() error {
	switch text := c.Note + c.By; {
	case strings.TrimSpace(c.Note) == "":
		return Errorf(Invalid, "a note must say why the verdict is closed")
	case len(text) > maxNote:
		return Errorf(Invalid, "the note and the name are over %d bytes", maxNote)
	case !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl):
		return Errorf(Invalid, "the note and the name must be one line of UTF-8 text")
	}
	return nil
}
