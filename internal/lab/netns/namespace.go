// Package netns builds a scenario out of real Linux routers in network
// namespaces, as a check on the emulator and on the agent's raw sockets. It
// needs root, iproute2 and nftables.
//
// The namespaces have no names and no link to the host's network. They last
// only while a process holds them, so even a crash leaves nothing behind.
package netns

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"hopscope/internal/base/wait"
)

// Namespace is a network of its own, which starts with nothing in it.
type Namespace struct{ file *os.File }

// Close lets go of the namespace. The kernel removes it once its last process and socket are gone.
func (n *Namespace) Close() error { return n.file.Close() }

// Start starts a command inside the namespace.
func (n *Namespace) Start(cmd *exec.Cmd) error { return n.Do(cmd.Start) }

// Output runs a program inside the namespace, with the given input, and returns what it printed.
func (n *Namespace) Output(ctx context.Context, input string, program string, args ...string) (string, error) {
	var stdout, stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(input), &stdout, &stderr
	if err := n.Do(cmd.Run); err != nil {
		return "", fmt.Errorf("%s: %w: %s", program, err, bytes.TrimSpace(stderr.Bytes()))
	}
	return stdout.String(), nil
}

// path is how another process can name the namespace.
func (n *Namespace) path() string { return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), n.file.Fd()) }

// set writes settings, each given as a path under /proc/sys/net, "=" and a value.
func (n *Namespace) set(settings ...string) error {
	return n.Do(func() error {
		for _, setting := range settings {
			name, value, _ := strings.Cut(setting, "=")
			if err := os.WriteFile("/proc/sys/net/"+name, []byte(value), 0); err != nil {
				return err
			}
		}
		return nil
	})
}

// awaitCarriers returns once every device forwards. The kernel starts one some time after both its ends are up, and drops its packets until then.
func (n *Namespace) awaitCarriers(ctx context.Context) error {
	return n.Do(func() error {
		for {
			devices, err := net.Interfaces()
			if !slices.ContainsFunc(devices, func(d net.Interface) bool { return d.Flags&(net.FlagUp|net.FlagRunning) == net.FlagUp }) {
				return err
			}
			if !wait.Sleep(ctx, 10*time.Millisecond) {
				return ctx.Err()
			}
		}
	})
}

// awaitAddresses returns once every IPv6 address can be a source. The kernel confirms one later, even with no check for duplicates.
func (n *Namespace) awaitAddresses(ctx context.Context) error {
	for {
		waiting, err := n.Output(ctx, "", "ip", "-6", "address", "show", "scope", "global", "tentative", "-dadfailed")
		if waiting == "" {
			return err
		}
		if !wait.Sleep(ctx, 10*time.Millisecond) {
			return ctx.Err()
		}
	}
}

// script is a list of commands for ip.
type script struct{ strings.Builder }

func (s *script) add(format string, args ...any) { _, _ = fmt.Fprintf(s, format+"\n", args...) }

func (n *Namespace) ip(ctx context.Context, s *script) error {
	_, err := n.Output(ctx, s.String(), "ip", "-batch", "-")
	return err
}
