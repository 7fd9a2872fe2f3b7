package server

import (
	"bytes"
	"testing"
	"time"
)

func TestMetricsDoNotWaitForAStalledShard(t *testing.T) {
	c, f := startCluster(t, 1, Config{}), feed{t: t}
	f.send(c)
	f.awaitAnswer(c[0])
	c[0].stall()
	f.send(c)
	var text []byte
	began := time.Now()
	c.do(get("/metrics"), &text)
	if took := time.Since(began); took >= lookTimeout || !bytes.Contains(text, []byte("hopscope_pressure")) {
		t.Errorf("%d bytes came after %v", len(text), took)
	}
}
