// Hopscope tells network operators which link or router is hurting traffic.
package main

import (
	"os"

	"hopscope/internal/agent/command"
	"hopscope/internal/client/cli"
)

// Each command is a struct in its own file, with a Run(ctx context.Context) error method.
type commands struct {
	cli.Globals

	Demo        demoCommand         `cmd:"" help:"Break a link in an emulated network, and watch a cluster name it."`
	Server      serverCommand       `cmd:"" help:"Run one node of a cluster."`
	Agent       command.Agent       `cmd:"" help:"Probe from this host, and report to a cluster."`
	Trace       traceCommand        `cmd:"" help:"Map every branch to some targets, from this host or from a site."`
	Verdicts    verdictsCommand     `cmd:"" help:"Show the current answer. Exits 3 if the read is refused."`
	Explain     explainCommand      `cmd:"" help:"Print a verdict's evidence, to paste into a provider's ticket."`
	Affected    affectedCommand     `cmd:"" help:"List the sites and prefixes that a verdict hurts, and the ways out that go round it."`
	Steer       steerCommand        `cmd:"" help:"Move hurt prefixes to another provider by BGP, and back after the repair."`
	Report      reportCommand       `cmd:"" help:"List a provider's incidents in a period, with their minutes of harm and their evidence."`
	Close       closeCommand        `cmd:"" help:"End a verdict whose repair no probe can show."`
	Paths       pathsCommand        `cmd:"" help:"Show the paths and incidents for a prefix, address, link, site or AS."`
	Status      statusCommand       `cmd:"" help:"Show the cluster's progress, nodes and agents."`
	Targets     targetsCommands     `cmd:"" help:"Set or show the targets and the cluster's other lists."`
	Feed        feedCommand         `cmd:"" help:"Keep the networks, targets and weights up to date from routers' BMP and flow records."`
	Maintenance maintenanceCommands `cmd:"" help:"Plan work, within which faults do not page."`
	Cluster     clusterCommands     `cmd:"" help:"Add, remove, drain and inspect nodes."`
	Audit       auditCommand        `cmd:"" help:"Recount from every node's raw log, and reproduce the verdicts."`
	Credential  credentialCommands  `cmd:"" help:"Issue and revoke credentials."`
	Analyze     analyzeCommand      `cmd:"" help:"Find faults in recorded evidence, with no cluster."`
	Import      importCommand       `cmd:"" help:"Send recorded evidence to a cluster."`
	Lab         labCommands         `cmd:"" help:"Run and score emulated networks."`
}

func main() {
	if len(os.Args) == 1 {
		os.Args = append(os.Args, "--help")
	}
	var root commands
	root.Main(&root, "hopscope", "Names the link or router that is hurting traffic.")
}
