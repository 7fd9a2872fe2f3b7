package server

import (
	"testing"

	"hopscope/internal/base/sleepy"
)

func TestMain(m *testing.M) { sleepy.Main(m) }
