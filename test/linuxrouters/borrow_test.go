//go:build long

package linuxrouters

import (
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"testing"

	"hopscope/internal/agent/packet"
	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
)

// borrowingRig is fourWays, whose sites each have one uplink, with agents that may borrow.
func borrowingRig(t *testing.T, version int) *rig {
	sc := fourWays(version == 6)
	for i := range sc.Prefixes {
		sc.Prefixes[i].Answers = 0 // An open port would tell the direction by itself.
	}
	return idleRig(t, sc, "--borrow-sources", "198.18.0.0/16,2001:db8:12::/48")
}

// checkSources turns on strict reverse-path filtering at a site's router. Linux has no rp_filter for IPv6.
func (r *rig) checkSources(site string) {
	ns := r.Router(site)
	must(ns.Output(r.t.Context(), "1", "tee", "/proc/sys/net/ipv4/conf/all/rp_filter"))
	must(ns.Output(r.t.Context(), `table ip6 rpf { chain in { type filter hook prerouting priority -1;
		iifname "agent*" fib saddr . iif oif missing drop; }; }`, "nft", "-f", "-"))
}

// awaitBorrowing returns the second by which status says so of the three sites.
func (r *rig) awaitBorrowing(from, until float64, version int, want ...api.Tested) float64 {
	var status api.Vantages
	for at := from; at <= until; at++ {
		r.watchUntil(at)
		status = api.Vantages{}
		// Until the agents report, there is no list.
		err := r.watcher.Client.Do(r.t.Context(), http.MethodGet, api.PathVantages, nil, &status)
		if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != api.Stale {
			must(0, err)
		}
		sites := slices.DeleteFunc(slices.Clone(status.Borrowing), func(s api.Borrowing) bool { return s.IPVersion != version })
		if slices.EqualFunc(sites, want, func(s api.Borrowing, can api.Tested) bool { return s.CanBorrow == can }) {
			r.t.Logf("status says %v after %v s", want, at-from)
			return at
		}
	}
	r.t.Fatalf("status has %+v, want %v", status.Borrowing, want)
	return 0
}

// requireBorrowedProof checks that a verdict rests on borrowed flows, and that they lost nothing.
func requireBorrowedProof(r *rig, id string) {
	var found api.Found
	must(0, r.watcher.Client.Do(r.t.Context(), http.MethodGet, api.PathVerdicts+"/"+id, nil, &found))
	var sent, lost uint64
	for _, rival := range found.Evidence.Rivals {
		if rival.Direction == nil {
			continue
		}
		for _, pair := range rival.Direction.Borrowed {
			sent, lost = sent+pair[1].Sent, lost+pair[1].Bad
		}
	}
	if r.t.Logf("the borrowed flows lost %d of %d", lost, sent); sent == 0 || lost > 0 {
		r.t.Errorf("the proof is %+v", found.Evidence.Rivals)
	}
}

func TestBorrowingNamesALoneUplinksDirection(t *testing.T) {
	t.Parallel()
	for _, version := range []int{4, 6} {
		t.Run(fmt.Sprint("IPv", version), func(t *testing.T) {
			t.Parallel()
			r := borrowingRig(t, version)
			// One-way counts between agents would give the direction away, so STAMP never gets through.
			r.dropKind(r.Router("s0"), fmt.Sprint("udp length ", 8+packet.StampLen))
			r.startCluster(1)
			r.awaitBorrowing(1, 40, version, api.Able, api.Able, api.Able)
			text := must(exec.CommandContext(t.Context(), program, "status", "--server", r.agents[0].Args[3]).Output())
			if !regexp.MustCompile(`Can borrow .*s0, s1, s2 \(IPv` + fmt.Sprint(version)).Match(text) {
				t.Errorf("status prints:\n%s", text)
			}
			const faultAt = 45
			r.watchUntil(faultAt)
			uplink := &r.sc.Links[0]
			must(0, r.SetLinkLoss(t.Context(), uplink.ID, uplink.A, 0.1))
			var verdicts []verdict.Verdict
			for at := faultAt + 1.0; at <= faultAt+60; at++ {
				verdicts = r.verdictsAt(at)
				for _, v := range verdicts {
					outward := slices.ContainsFunc(v.Links, func(l verdict.Link) bool { return l.Far == uplink.BAddr || l.Far == uplink.BAddr6 })
					if v.State == verdict.Named && !outward {
						t.Fatalf("this is blamed: %+v", v)
					} else if v.State == verdict.Named && len(v.Links) == 1 {
						t.Logf("named after %v s", at-faultAt)
						requireBorrowedProof(r, v.ID)
						return
					}
				}
			}
			t.Errorf("the uplink's direction is not named: %+v", verdicts)
		})
	}
}

func TestStrictRPFilterSwitchesBorrowingOffAndIsNoFault(t *testing.T) {
	t.Parallel()
	for _, version := range []int{4, 6} {
		t.Run(fmt.Sprint("IPv", version), func(t *testing.T) {
			t.Parallel()
			r := borrowingRig(t, version)
			r.checkSources("s0")
			r.startCluster(1)
			at := r.awaitBorrowing(1, 60, version, api.Unable, api.Able, api.Able)
			r.checkSources("s1")
			r.checkSources("s2")
			r.awaitBorrowing(at, at+100, version, api.Unable, api.Unable, api.Unable)
			for _, line := range r.watcher.Result.History.Lines {
				if len(line.Verdicts) > 0 {
					t.Fatalf("at %v s there is %+v", line.AtS, line.Verdicts)
				}
			}
		})
	}
}
