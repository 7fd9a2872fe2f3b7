package feed

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/netsampler/goflow2/v2/decoders/netflow"
)

const (
	// A chassis has a few templates and samplers for each line card.
	maxStated = 4096
	maxFields = 512
	// Some routers give a few fields no bytes. Each still takes memory for every record.
	maxEmptyFields = 8
	// anyPort stands for whichever of a router's processes spoke last.
	anyPort = 0
)

// exporter holds what one router has said of its records.
type exporter struct {
	site      string
	templates map[stated]any
	rates     map[stated]float64
	lastRate  float64
}

// stated names a template or a sampler. A sampler has no version, and the id 0 stands for all of its domain's.
type stated struct {
	port, version uint16
	domain        uint32
	id            uint64
}

// process is one of a router's exporting processes, which number their templates and samplers apart (RFC 7011, 8.4).
type process struct {
	*exporter
	port uint16
	// goflow2's decoder calls only the two methods below.
	netflow.NetFlowTemplateSystem
}

// remember forgets all once there are too many. A router may number them anew at each restart, and repeats those in use.
func remember[V any](all map[stated]V, key stated, value V) {
	if _, known := all[key]; !known && len(all) >= maxStated {
		clear(all)
	}
	all[key] = value
}

// AddTemplate refuses one that would have goflow2 take gigabytes for a datagram.
func (p process) AddTemplate(version uint16, domain uint32, id uint16, template any) error {
	var fields []netflow.Field
	switch record := template.(type) {
	case netflow.TemplateRecord:
		fields = record.Fields
	case netflow.NFv9OptionsTemplateRecord:
		fields = slices.Concat(record.Scopes, record.Options)
	case netflow.IPFIXOptionsTemplateRecord:
		fields = slices.Concat(record.Scopes, record.Options)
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
	remember(p.templates, stated{p.port, version, domain, uint64(id)}, template)
	// NetFlow 9 does not bind a template to its port.
	if version == version9 {
		remember(p.templates, stated{anyPort, version, domain, uint64(id)}, template)
	}
	return nil
}

// GetTemplate is for goflow2.
func (p process) GetTemplate(version uint16, domain uint32, id uint16) (any, error) {
	for _, port := range [...]uint16{p.port, anyPort} {
		if template := p.templates[stated{port, version, domain, uint64(id)}]; template != nil {
			return template, nil
		}
	}
	return nil, netflow.ErrorTemplateNotFound
}

func (p process) noteRate(domain uint32, sampler uint64, rate float64) {
	if rate == 0 {
		return
	}
	remember(p.rates, stated{port: p.port, domain: domain, id: sampler}, rate)
	remember(p.rates, stated{port: anyPort, id: sampler}, rate)
	remember(p.rates, stated{port: p.port, domain: domain}, rate)
	p.lastRate = rate
}

// rateOf returns the nearest that the router has stated, or 0. Some state their samplers in a domain that has no records.
func (p process) rateOf(domain uint32, sampler uint64) float64 {
	return cmp.Or(p.rates[stated{port: p.port, domain: domain, id: sampler}], p.rates[stated{port: anyPort, id: sampler}],
		p.rates[stated{port: p.port, domain: domain}], p.lastRate)
}
