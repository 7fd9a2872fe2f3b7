package lab

import (
	"hopscope/internal/agent"
	"hopscope/internal/agent/flowfile"
)

// passFlows gives a new start of an agent the flows of the last, through the bytes that its file would hold.
func passFlows(stopped, started *agent.Core) error {
	file, err := flowfile.Encode(stopped.Save())
	if err != nil {
		return err
	}
	saved, err := flowfile.Decode(file)
	if err == nil {
		started.Restore(saved)
	}
	return err
}
