package enrol

import (
	"flag"
	"os"
	"testing"
	"testing/synctest"
)

var saveAs = flag.String("save", "", "write an enrolled agent's keys, in the middle of a renewal, to this file")

func TestAReleasedKeyFileOpens(t *testing.T) {
	if *saveAs != "" {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t)
			k, stop := c.start()
			stop()
			c.losesAnswer = true
			_ = k.renew(t.Context())
			if err := os.WriteFile(*saveAs, must(os.ReadFile(k.path)), 0o600); err != nil {
				t.Fatal(err)
			}
		})
	}
	k := must(load("testdata/version1"))
	if k.Name != "ams-1" || k.Cluster == "" || k.ID == "" || k.Key.Name() != k.Name || k.Next.Name() != k.Name || k.Key == k.Next {
		t.Errorf("it reads as %+v", k)
	}
}
