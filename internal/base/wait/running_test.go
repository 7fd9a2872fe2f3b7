//go:build unix

package wait

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

func TestARunningTimeoutLeavesOutAStall(t *testing.T) {
	const limit, stall, childVariable = 500 * time.Millisecond, 700 * time.Millisecond, "WAIT_TEST_CHILD"
	if os.Getenv(childVariable) != "" {
		began := time.Now()
		ctx, cancel := Running(t.Context(), limit)
		defer cancel()
		if err := syscall.Kill(os.Getpid(), syscall.SIGSTOP); err != nil {
			t.Fatal(err)
		}
		<-ctx.Done()
		if took := time.Since(began); took < stall+limit/2 || !errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
			t.Errorf("it ended after %v: %v", took, context.Cause(ctx))
		}
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), childVariable+"=1")
	var said bytes.Buffer
	child.Stdout = &said
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	var status syscall.WaitStatus
	if _, err := syscall.Wait4(child.Process.Pid, &status, syscall.WUNTRACED, nil); err != nil {
		t.Fatal(err)
	}
	time.Sleep(stall)
	if err := errors.Join(child.Process.Signal(syscall.SIGCONT), child.Wait()); err != nil {
		t.Errorf("%v: %s", err, &said)
	}
}
