// Package incident is the life of a verdict, from the first harm that is worth showing to its end.
// It finds no faults and places none: package solve does that, and tells it through Describe and Watch.
//
// An incident is its witnesses: flows that were shown to suffer, each with the path that it had then and its
// baseline from before. They stay pinned, so that agents probe them whether they are answered or not, and
// one function, read, says what their counts show. It is the same for loss and delay, placed or not.
//
// These hold at all times:
//
//   - Only witnesses clear a verdict. They must be as good as their baseline for the hold-down, by the time at
//     which they were probed, on paths that have been traced across the same stretch since the harm stopped.
//     Fewer probes, a lesser harm, a reroute and the passing of time clear nothing.
//   - A calm that began as the sufferers left their ways proves nothing until they are back.
//   - Nothing just goes. A verdict leaves the list only after it was shown as cleared, or as closed with a reason.
//   - A name stands only while its proof is renewed, or while the witnesses are calm.
//   - A witness is replaced only by a flow of its kind that is traced across the same stretch.
//   - A verdict with its verdict.Record is all that must last. Adopt makes an incident of it again, under its id,
//     and whatever else an Incident holds is only counts and timers that come back by themselves.
//   - A published verdict or record is never changed, since answers share them.
//
// The package does no I/O and reads no clock.
package incident
