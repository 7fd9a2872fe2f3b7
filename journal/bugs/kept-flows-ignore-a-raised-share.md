# Kept flows ignored a raised `--full-share`

**Found by** a tester (model-run). Agents restarted with 0.33 in place of 0 sent about 1 large packet in 10,000, and a new MTU hole had no verdict.

**Cause.** The restored small flows filled every quota, and only a new flow could be large.

**Fix** (`growKept` in `agent/kinds.go`). The file of flows holds the share that they were made under. After a raise, each restored flow is picked from as a new one would be, and those picked start again on the same ports.

**Test.** `TestARaisedFullShareIsObeyedByKeptFlows`.

**Cost.** One trace for each flow that is picked. A file from an earlier release has no share, so there a raise is seen only if no flow is large.
