//go:build !linux

package server

import "hopscope/internal/ledger/state"

func readUptime() state.Uptime { return state.Uptime{} }
