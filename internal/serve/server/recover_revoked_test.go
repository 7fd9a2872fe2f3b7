package server

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
)

func TestANodeThatHadNoRoomForARevocationConfirmsNoRecovery(t *testing.T) {
	c, files := newCluster(t, 3, Config{Credential: must(auth.Parse(bytes.Repeat([]byte{1}, 32)))}), vfs.NewMem()
	full, others := c[0], c[1:]
	full.settings.Ledger.FS = files
	c.start()
	ex := must(full.settings.Credential.Issue(auth.Admin, "ex"))
	files.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30})
	eventually(t, "a full disk, and another leader", func() bool {
		s := full.ledger.Status()
		return s.Disk.Exhausted && !s.IsLeader && s.Leader != ""
	})
	others.do(revocationOf(ex.ID), nil)
	order := client.Request{Method: http.MethodPost, Path: api.PathRecover}
	asEx := must(client.New([]string{full.addr}, ex))
	defer asEx.Close()
	if asEx.Call(t.Context(), order, nil) == nil {
		t.Error("a revoked admin's order was confirmed")
	}
	others.do(order, nil)
}
