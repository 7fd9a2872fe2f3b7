package memory

const (
	// One part in marginParts of the limit is left for growth between measurements.
	marginParts = 32
	// The runtime's limit falls in steps of one part in stepParts, and rises only by stepsUp of them, unless the collector needs room.
	// Each change stops the world, which can take as long as the largest copy of memory that is under way.
	stepParts = 128
	stepsUp   = 8
	// The collector always has room for garbage of a sixth of the live heap, or leastRoom. With less it would run without
	// pause, and take the cores that could work off what is held. The process then passes its limit, and Share says so.
	leastRoomParts = 6
	leastRoom      = 16 << 20
)

// runtimeLimit is what is left of the limit for Go's own memory. It keeps to the present one if it can.
func runtimeLimit(limit, present int64, use Use) int64 {
	left := limit - limit/marginParts - use.Outside - use.Files
	least := use.Heap + use.Runtime + max(use.Heap/leastRoomParts, leastRoom)
	step := max(limit/stepParts, 1)
	wanted := max(left/step, least/step+1) * step
	if least <= present && present <= wanted && wanted < present+stepsUp*step {
		return present
	}
	return wanted
}

// garbagePercent gives most heaps about the same room for garbage. With more, a flood adds over 1 GiB to a node.
// Only a large fleet's map fills a heap past largeHeap. To mark that so often took a sixth of the CPU, so it may soon double, if the limit allows.
func garbagePercent(live int64) int {
	const room, largeHeap, tenPercentMore, leastPercent, mostPercent = 256 << 20, 1536 << 20, 64 << 20, 40, 100
	if live > largeHeap {
		return int(min(leastPercent+10*((live-largeHeap)/tenPercentMore), mostPercent))
	}
	return int(min(max(10*(10*room/(live+1)), leastPercent), mostPercent))
}
