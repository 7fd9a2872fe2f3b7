package archive

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/klauspost/compress/snappy"
	"google.golang.org/protobuf/encoding/protowire"

	"hopscope/internal/model/series"
)

// fieldsOf returns the contents of a message's fields of one number.
func fieldsOf(message []byte, wanted protowire.Number) (all [][]byte) {
	for len(message) > 0 {
		number, _, size := protowire.ConsumeField(message)
		if content, _ := protowire.ConsumeBytes(message[1:]); number == wanted {
			all = append(all, content)
		}
		message = message[size:]
	}
	return all
}

func TestRemoteWriteGoesOnFromWhereTheLastLeaderStopped(t *testing.T) {
	var got []string
	status := http.StatusServiceUnavailable
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for _, one := range fieldsOf(must(snappy.Decode(nil, must(io.ReadAll(r.Body)))), 1) {
			var line string
			for _, label := range fieldsOf(one, 1) {
				line += string(fieldsOf(label, 2)[0]) + " "
			}
			got = append(got, fmt.Sprint(line, math.Float64frombits(binary.LittleEndian.Uint64(fieldsOf(one, 2)[0][1:]))))
		}
		w.WriteHeader(status)
	}))
	defer receiver.Close()
	c, to := newCluster(t, 2), Remote{URL: receiver.URL, Kinds: []string{"site"}, Cluster: "c"}
	c.count(epoch, false, series.Cell{Sent: 3, Lost: 1, RTT: 50_000}, series.SiteKey("ams"), series.Network.Of(1))
	c.settle()
	leader := c.nodes[0]
	first := must(leader.exported(t.Context()))
	if c.now = minute(5); leader.exportMinute(t.Context(), to, present, first, new(outbox)) == nil || must(c.nodes[1].exported(t.Context())) != epoch {
		t.Error("a minute that the receiver refused was given up")
	}
	got, status = nil, http.StatusNoContent
	must(0, leader.exportMinute(t.Context(), to, present, first, new(outbox)))
	want := []string{"hopscope_site_sent c ams 3", "hopscope_site_lost c ams 1", "hopscope_site_rtt_seconds c ams 0.025", "hopscope_site_added_seconds c ams 0"}
	if next := must(c.nodes[1].exported(t.Context())); !slices.Equal(got, want) || next != minute(1) {
		t.Errorf("it sent %q, and the next leader goes on from %v", got, next.Std())
	}
}
