package server

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

// offerBody passes a body of no stated length to a node, and calls use once it is whole.
func offerBody(n *Node, limit bodyLimit, body io.Reader, use func()) error {
	r := httptest.NewRequest(http.MethodPost, "/", io.MultiReader(body))
	return n.withBody(httptest.NewRecorder(), r, limit, new(bytes.Buffer), func([]byte) error {
		use()
		return nil
	})
}

func TestOpenUploadsLeaveRoomForLargeBatches(t *testing.T) {
	n, large := new(Node), make([]byte, 4*smallBody)
	for _, limit := range []bodyLimit{settingBody, batchBody} {
		for i := range 10 {
			body, sender := io.Pipe()
			defer sender.Close()
			go func() { body.CloseWithError(offerBody(n, limit, body, func() {})) }()
			if _, err := sender.Write(large); err != nil {
				t.Fatalf("upload %d: %v", i, err)
			}
		}
	}
	if err := offerBody(n, batchBody, bytes.NewReader(large), func() {}); err != nil {
		t.Error(err)
	}
}

func TestBodiesKeepToTheirBudgetAndListsHaveTheirOwn(t *testing.T) {
	n, largest := new(Node), make([]byte, batchBody.bytes)
	var held int64
	var another func()
	another = func() {
		held++
		if offerBody(n, batchBody, bytes.NewReader(largest), another) == nil {
			return
		}
		if err := offerBody(n, settingBody, bytes.NewReader(largest), func() {}); err != nil {
			t.Error(err)
		}
	}
	another()
	if want := bodyBudget/(batchBody.bytes*batchBody.expansion) + 1; held != want || n.evidenceBodies.used != 0 {
		t.Errorf("batch %d was the first refused, want %d; %d bytes are still held", held, want, n.evidenceBodies.used)
	}
}

func TestStalledBodiesMakeWayOldestFirst(t *testing.T) {
	var b budget
	var cut []int
	start, stalled := time.Now(), make([]claim, 8)
	for i := range stalled {
		stalled[i].cut = func() { cut = append(cut, i) }
		b.hold(&stalled[i], bodyBudget/8, false, start)
	}
	if b.hold(new(claim), 1, true, start) {
		t.Error("bodies that have just begun made way")
	}
	if later := start.Add(slowArrival); !b.hold(new(claim), 1, true, later) || len(cut) != 1 || cut[0] != 0 || b.hold(&stalled[0], 1, true, later) {
		t.Errorf("cut %v", cut)
	}
}
