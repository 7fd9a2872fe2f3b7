package flowfile

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
)

// Name is the file's, in an agent's data directory.
const Name = "flows.hopscope"

// A file is the magic, a version byte, the checksum of the rest, and a State as a gob. Earlier versions only lack fields.
const (
	magic      = "HSFL"
	version    = 2
	headerSize = len(magic) + 1 + 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Encode returns the content of a file.
func Encode(s *State) ([]byte, error) {
	file := bytes.NewBuffer(append([]byte(magic), version, 0, 0, 0, 0))
	if err := gob.NewEncoder(file).Encode(s); err != nil {
		return nil, err
	}
	data := file.Bytes()
	binary.LittleEndian.PutUint32(data[len(magic)+1:], crc32.Checksum(data[headerSize:], castagnoli))
	return data, nil
}

// Decode reads what Encode wrote.
func Decode(data []byte) (*State, error) {
	switch {
	case len(data) < headerSize || string(data[:len(magic)]) != magic:
		return nil, errors.New("it is not a file of flows")
	case data[len(magic)] < 1 || data[len(magic)] > version:
		return nil, fmt.Errorf("it has version %d, but this build reads versions 1 to %d", data[len(magic)], version)
	case binary.LittleEndian.Uint32(data[len(magic)+1:]) != crc32.Checksum(data[headerSize:], castagnoli):
		return nil, errors.New("its checksum is wrong")
	}
	s := new(State)
	if err := gob.NewDecoder(bytes.NewReader(data[headerSize:])).Decode(s); err != nil {
		return nil, err
	}
	if err := s.check(); err != nil {
		return nil, err
	}
	return s, nil
}

// Load reads a file.
func Load(path string) (*State, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Decode(data)
}

// Save replaces a file, whole or not at all.
func Save(path string, s *State) error {
	data, err := Encode(s)
	if err != nil {
		return err
	}
	f, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return errors.Join(err, os.Remove(f.Name())) // The spool needs the room.
	}
	return os.Rename(f.Name(), path)
}
