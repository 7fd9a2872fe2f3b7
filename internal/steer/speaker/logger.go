package speaker

import (
	"context"
	"log/slog"
	"maps"
	"slices"

	"github.com/osrg/gobgp/v3/pkg/log"
)

// logger passes GoBGP's lines to the program's log.
type logger struct{ to *slog.Logger }

func (l logger) write(level slog.Level, message string, fields log.Fields) {
	var attrs []slog.Attr
	for _, key := range slices.Sorted(maps.Keys(fields)) {
		attrs = append(attrs, slog.Any(key, fields[key]))
	}
	l.to.LogAttrs(context.Background(), level, "BGP: "+message, attrs...)
}

func (l logger) Panic(message string, fields log.Fields) {
	l.write(slog.LevelError, message, fields)
	panic(message)
}

func (l logger) Fatal(message string, fields log.Fields) { l.Panic(message, fields) }
func (l logger) Error(message string, fields log.Fields) { l.write(slog.LevelError, message, fields) }
func (l logger) Warn(message string, fields log.Fields)  { l.write(slog.LevelWarn, message, fields) }
func (l logger) Info(message string, fields log.Fields)  { l.write(slog.LevelInfo, message, fields) }
func (logger) Debug(string, log.Fields)                  {}
func (logger) SetLevel(log.LogLevel)                     {}
func (logger) GetLevel() log.LogLevel                    { return log.InfoLevel }
