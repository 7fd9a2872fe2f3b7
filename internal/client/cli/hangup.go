package cli

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
)

// OutliveHangUps keeps a daemon running through SIGHUP, which log rotation and "reload" send, until ctx ends.
func OutliveHangUps(ctx context.Context, log *slog.Logger) {
	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)
	go func() {
		defer signal.Stop(hangUps)
		for {
			select {
			case <-hangUps:
				log.Warn("SIGHUP changes nothing; restart to read the options and files again")
			case <-ctx.Done():
				return
			}
		}
	}()
}
