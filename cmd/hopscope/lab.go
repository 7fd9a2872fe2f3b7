package main

// Generous guesses at the heap that the lab needs, garbage included.
const (
	heapPerAgent  = 6 << 20
	heapPerPrefix = 1 << 10
)

type labCommands struct {
	Run      labRunCommand      `cmd:"" help:"Run routers, agents and a cluster through a scenario."`
	Agents   labAgentsCommand   `cmd:"" help:"Run a share of a scenario's agents on the wall clock."`
	Keeper   labKeeperCommand   `cmd:"" help:"Keep shared limits, and pass packets on, for many shares of the agents."`
	Headline labHeadlineCommand `cmd:"" help:"Time the naming of 300 plain faults at Kestrel load, on the wall clock."`
	Watch    labWatchCommand    `cmd:"" help:"Give a cluster a scenario's targets, then follow and score its verdicts."`
	Sample   labSampleCommand   `cmd:"" help:"Note each second how nodes and machines spend their time."`
	Trip     labTripCommand     `cmd:"" help:"Make the table of where the time goes, from the files of lab sample."`
	Replay   labReplayCommand   `cmd:"" help:"Run the solver or one site shard alone, on a tape from lab run."`
	Load     labLoadCommand     `cmd:"" help:"Load a cluster with results drawn from a scenario, without packets."`
	Chaos    labChaosCommand    `cmd:"" help:"Crash, stall and split clusters under load, and check every promise."`
	Server   labServerCommand   `cmd:"" hidden:"" help:"Run a node with a fault, for lab chaos."`
	Gen      labGenCommand      `cmd:"" help:"Generate a scenario from a seed."`
	Score    labScoreCommand    `cmd:"" help:"Score a verdict history against its scenario."`
	Router   labRouterCommand   `cmd:"" help:"Host a share of a scenario's routers."`
	Tun      labTunCommand      `cmd:"" help:"Run a program, such as traceroute, inside an emulated network."`
	Bench    labBenchCommand    `cmd:"" help:"Measure accuracy on every class of fault."`
	Days     labDaysCommand     `cmd:"" help:"Follow generated faults through flaps, drains, restarts, outages and crashes."`
	Sweep    labSweepCommand    `cmd:"" help:"Try every fault of a network in turn, and list the wrong claims and misses."`
	Table    labTableCommand    `cmd:"" help:"Merge the results files of lab bench into one table."`
}
