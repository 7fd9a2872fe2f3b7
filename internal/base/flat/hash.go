package flat

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
)

// Hash is for an Index. It is keyed afresh in each process, so no input can be made to collide. Nothing else may depend on it.
func Hash(a, b, c uint64) uint32 {
	high, low := bits.Mul64(a^hashKeys[0], b^hashKeys[1])
	high, low = bits.Mul64(high^low^hashKeys[2], c^hashKeys[3])
	return uint32(high ^ low)
}

// HashAddr is Hash for the bytes of an address, and a number.
func HashAddr(addr [16]byte, n uint64) uint32 {
	return Hash(binary.LittleEndian.Uint64(addr[:]), binary.LittleEndian.Uint64(addr[8:]), n)
}

var hashKeys = [4]uint64{rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64()}
