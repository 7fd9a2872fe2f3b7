package command

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"
)

// outliveHangUps keeps SIGHUP, which log rotators and reload scripts send, from leaving a site unwatched.
func outliveHangUps() (stop func()) {
	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)
	go func() {
		for range hangUps {
			slog.Warn("going on after SIGHUP; restart the agent to have it read its options and files again")
		}
	}()
	return func() {
		signal.Stop(hangUps)
		close(hangUps)
	}
}
