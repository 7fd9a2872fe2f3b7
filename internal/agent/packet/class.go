package packet

// SetClass rewrites the traffic class byte of a whole packet.
func SetClass(b []byte, class uint8) {
	if b[0]>>4 == 6 {
		b[0], b[1] = b[0]&0xf0|class>>4, b[1]&0x0f|class<<4
		return
	}
	b[1] = class
	sealIPv4Header(b)
}
