package affected

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/verdict"
)

// Concerns reports whether a verdict, with its record, is known to have hurt the site's traffic to the prefix. Either may be unset, for any.
func Concerns(v *verdict.Verdict, r *Record, site string, prefix netip.Prefix) bool {
	if Suspected(v) {
		return r.Hurts(site, prefix) || sampled(v, site, prefix)
	}
	return r.Hurts(site, prefix) || (!r.Covers(v) || len(v.Links)+len(v.Routers) == 0) && sampled(v, site, prefix) ||
		slices.ContainsFunc(Places(v), func(p verdict.Place) bool { return among(p.Sites, p.Prefixes, site, prefix) })
}

// HurtsNow is Concerns for the harm that an open verdict has now. What a name hurt before it was withdrawn is then only at risk.
func HurtsNow(v *verdict.Verdict, r *Record, site string, prefix netip.Prefix) bool {
	if Suspected(v) && r != nil && !r.Sample {
		r = nil
	}
	return Concerns(v, r, site, prefix)
}

func among(sites []string, prefixes []netip.Prefix, site string, prefix netip.Prefix) bool {
	return len(sites)+len(prefixes) > 0 && (site == "" || slices.Contains(sites, site)) &&
		(!prefix.IsValid() || slices.ContainsFunc(prefixes, prefix.Overlaps))
}

// sampled reports whether the verdict's own evidence shows that traffic to be hurt.
func sampled(v *verdict.Verdict, site string, prefix netip.Prefix) bool {
	e := v.Evidence
	if e == nil {
		return false
	}
	// The lists of a suspect that has had a name may be of all that crosses that place.
	listed := !Suspected(v) || v.LastNamed == nil
	// The lists are two samples, which do not say from which site each prefix suffers.
	paired := site == "" || !prefix.IsValid() || len(e.Sites) == 1 || len(e.Prefixes) == 1
	if listed && paired && among(e.Sites, e.Prefixes, site, prefix) {
		return true
	}
	return slices.ContainsFunc(Sufferers(v), func(f verdict.FlowEvidence) bool {
		return (site == "" || f.Site == site) && (!prefix.IsValid() || prefix.Contains(f.Dst.Addr()))
	})
}

// Sufferers returns the flows of the verdict's evidence that met its harm.
func Sufferers(v *verdict.Verdict) (flows []verdict.FlowEvidence) {
	if v.Evidence == nil {
		return nil
	}
	for _, f := range v.Evidence.Flows {
		// A flow across a place that is only suspected need not have.
		if f.Crosses && (f.Bad > 0 || !Suspected(v)) {
			flows = append(flows, f)
		}
	}
	return flows
}

// AddPaired adds some sites' measured traffic to some prefixes, unless there are several of both. It reports whether it did.
func (s *Set) AddPaired(sites []string, prefixes []netip.Prefix) bool {
	if len(sites) > 1 && len(prefixes) > 1 {
		return false
	}
	for _, prefix := range prefixes {
		for _, site := range sites {
			s.Add(s.Site(site), prefix, true)
		}
	}
	return true
}
