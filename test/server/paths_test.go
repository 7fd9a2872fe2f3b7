package server_test

import (
	"fmt"
	"testing"
	"time"
)

func TestASiteThatIsKnownOnlyFromAFileCanBeLookedUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.startAll()
	c.write("trace.jsonl", fmt.Sprintf(`{"type":"trace","time":%d,"agent":"a","site":"filed","src":"198.18.0.1","dst":"198.18.9.1","proto":"udp",`+
		`"sport":40001,"dport":33434,"hops":[{"ttl":1,"addr":"100.64.0.1"},{"ttl":2,"addr":"198.18.9.1"}],"reached":true}`, time.Now().Unix()))
	c.expect("import trace.jsonl", 0, "")
	c.expect("paths filed", 0, "100.64.0.1")
	c.expect("paths nowhere", 1, "no site has that name")
}
