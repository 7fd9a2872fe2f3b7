package feed

import (
	"errors"
	"fmt"

	"github.com/netsampler/goflow2/v2/decoders/netflow"
	"github.com/netsampler/goflow2/v2/decoders/sflow"
	"golang.org/x/crypto/cryptobyte"
)

// goflow2 takes what it can of a datagram that is cut short, and sizes some slices by the counts that it finds there.
// One wrong count would have it ask for over 100 GB. So lengths are checked here first, and templates as they are stored.

// These are a datagram's first two bytes. sFlow's version has four.
const (
	versionSFlow = 0
	version5     = 5
	version9     = 9
	versionIPFIX = 10
)

var errLengths = errors.New("the datagram is cut short, or its lengths do not add up")

// frame returns a datagram's version, if its lengths add up.
func frame(datagram cryptobyte.String) (version uint16, _ error) {
	// These count the bytes of a header after its first four.
	const header5, record5, header9, headerIPFIX = 20, 48, 16, 12
	size := len(datagram)
	var second uint16
	whole := datagram.ReadUint16(&version) && datagram.ReadUint16(&second)
	switch version {
	case versionSFlow:
		whole = whole && framesSamples(datagram)
	case version5:
		whole = whole && len(datagram) == header5+record5*int(second)
	case version9:
		whole = whole && datagram.Skip(header9) && framesSets(datagram)
	case versionIPFIX:
		whole = whole && int(second) == size && datagram.Skip(headerIPFIX) && framesSets(datagram)
	default:
		return version, errors.New("it is not sFlow 5, NetFlow 5 or 9, or IPFIX")
	}
	if !whole {
		return version, errLengths
	}
	return version, nil
}

func framesSets(sets cryptobyte.String) bool {
	const setHeader = 4
	for !sets.Empty() {
		var length uint16
		if !sets.Skip(2) || !sets.ReadUint16(&length) || length < setHeader || !sets.Skip(int(length)-setHeader) {
			return false
		}
	}
	return true
}

func framesSamples(datagram cryptobyte.String) bool {
	const ipv6Agent, agentAndUptime = 2, 12
	var family uint32
	if !datagram.ReadUint32(&family) || !datagram.Skip(4+agentAndUptime) || family == ipv6Agent && !datagram.Skip(16-4) {
		return false
	}
	return framesList(datagram, func(format uint32, sample cryptobyte.String) bool {
		const beforeRecords, beforeExpandedRecords = 28, 40
		switch format {
		case sflow.SAMPLE_FORMAT_FLOW:
			return sample.Skip(beforeRecords) && framesList(sample, nil)
		case sflow.SAMPLE_FORMAT_EXPANDED_FLOW:
			return sample.Skip(beforeExpandedRecords) && framesList(sample, nil)
		}
		return true
	})
}

// framesList checks a count, and then as many items of a format, a length and a body.
func framesList(list cryptobyte.String, frames func(format uint32, body cryptobyte.String) bool) bool {
	var count uint32
	if !list.ReadUint32(&count) {
		return false
	}
	for range count {
		var format, length uint32
		var body []byte
		whole := list.ReadUint32(&format) && list.ReadUint32(&length) && list.ReadBytes(&body, int(length))
		if !whole || frames != nil && !frames(format, body) {
			return false
		}
	}
	return true
}

const (
	// A chassis has a few templates for each line card.
	maxTemplates = 1024
	maxFields    = 512
	// Some routers give a few fields no bytes. Each still takes memory for every record.
	maxEmptyFields = 8
)

// templates are one router's.
type templates struct {
	netflow.NetFlowTemplateSystem
	count int
}

func (t *templates) AddTemplate(version uint16, domain uint32, id uint16, template any) error {
	var fields []netflow.Field
	switch record := template.(type) {
	case netflow.TemplateRecord:
		fields = record.Fields
	case netflow.NFv9OptionsTemplateRecord:
		fields = append(append(fields, record.Scopes...), record.Options...)
	case netflow.IPFIXOptionsTemplateRecord:
		fields = append(append(fields, record.Scopes...), record.Options...)
	}
	empty := 0
	for _, f := range fields {
		if f.Length == 0 {
			empty++
		}
	}
	if len(fields) > maxFields || empty > maxEmptyFields {
		return fmt.Errorf("a template has %d fields, and %d of no length", len(fields), empty)
	}
	if _, err := t.GetTemplate(version, domain, id); err != nil {
		t.count++
	}
	// A router may number them anew at each restart, and repeats those in use.
	if t.count > maxTemplates {
		t.NetFlowTemplateSystem, t.count = netflow.CreateTemplateSystem(), 1
	}
	return t.NetFlowTemplateSystem.AddTemplate(version, domain, id, template)
}
