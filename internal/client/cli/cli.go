// Package cli is what Hopscope's programs share on the command line: their
// global options, where options come from, and how a cluster is named.
package cli

import (
	"context"
	"os"
	"os/signal"
	"runtime/pprof"
	"syscall"

	"github.com/alecthomas/kong"

	"hopscope/internal/client"
	"hopscope/internal/model/auth"
)

// version is set by packaging/build.
var version = "development"

// Version is the program's.
func Version() string { return version }

// Globals are the options of every program.
type Globals struct {
	Config     kong.ConfigFlag  `env:"HOPSCOPE_CONFIG" placeholder:"FILE" help:"Read options from a YAML file. HOPSCOPE_OPTION_NAME in the environment sets one too."`
	Version    kong.VersionFlag `help:"Show the version."`
	CPUProfile string           `placeholder:"FILE" help:"Save a CPU profile for go tool pprof."`
}

// Main parses the arguments into root, which holds g, and runs the command
// that they choose until it ends or is interrupted. It exits on an error.
func (g *Globals) Main(root any, name, description string) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	chosen := kong.Parse(root, append(optionSources(),
		kong.Name(name),
		kong.Vars{"version": name + " " + version},
		kong.Description(description),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)...)
	err := profiled(g.CPUProfile, chosen.Run)
	stop()
	chosen.FatalIfErrorf(err)
}

func profiled(file string, run func(...any) error) error {
	if file == "" {
		return run()
	}
	out, err := os.Create(file)
	if err != nil {
		return err
	}
	defer out.Close()
	if err := pprof.StartCPUProfile(out); err != nil {
		return err
	}
	defer pprof.StopCPUProfile()
	return run()
}

// Cluster holds the options of every command that talks to a cluster.
type Cluster struct {
	Server     []string `required:"" placeholder:"HOST:PORT" help:"Nodes of the cluster."`
	SecretFile string   `placeholder:"FILE" help:"The cluster's secret, or a credential issued from it."`
}

// Client returns a client of the cluster, which must be closed.
func (c *Cluster) Client() (*client.Client, error) {
	credential, err := auth.Load(c.SecretFile)
	if err != nil {
		return nil, err
	}
	return client.New(c.Server, credential)
}
