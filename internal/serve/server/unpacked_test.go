package server

import (
	"io"
	"net/http"
	"runtime"
	"strings"
	"testing"

	"hopscope/internal/model/api"
)

// It runs alone, since it measures the heap.
func TestStalledReadersShareOneCopyOfAList(t *testing.T) {
	const readers = 20
	c := cluster{newMember(t, Config{})}.start()
	long := strings.Repeat("# "+strings.Repeat("x", 1021)+"\n", 16<<10) + "192.0.2.1\n"
	c.do(putForbidden(long), nil)
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	open := func() io.Reader {
		response, err := http.Get("http://" + c[0].addr + api.PathSettings + string(api.Forbidden))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { response.Body.Close() })
		return response.Body
	}
	before, first := heap(), open()
	for range readers - 1 {
		open()
		runtime.GC()
	}
	if copies := (heap() - before) / len(long); copies > readers/4 {
		t.Errorf("%d readers hold %d copies", readers, copies)
	}
	c.do(putForbidden("192.0.2.2\n"), nil)
	if string(must(io.ReadAll(open()))) != "192.0.2.2\n" || string(must(io.ReadAll(first))) != long {
		t.Error("a reader got another list than the one in force when it asked")
	}
}
