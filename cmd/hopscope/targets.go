package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/offline/mrtdump"
)

type targetsCommands struct {
	Set  targetsSetCommand  `cmd:"" help:"Replace one of the cluster's lists with a file."`
	Show targetsShowCommand `cmd:"" help:"Print one of the cluster's lists."`
}

type listFlags struct {
	clusterFlags
	List api.Setting `enum:"targets,forbidden,networks,exchanges,aliases,names" default:"targets" help:"Which list: targets, forbidden (never probed), networks (AS numbers), exchanges (their LANs), aliases or names (of routers and interfaces)."`
}

type targetsSetCommand struct {
	listFlags
	AllowEmpty  bool           `help:"Take a list of no targets. Unless agents have their own, reads are then refused."`
	AllowShrink bool           `help:"Take a list that has lost over a quarter of its entries. Without this, it is taken for a file that was cut short."`
	MaxAge      *time.Duration `placeholder:"D" help:"Raise an alert if the list is not set again within this time, such as 48h. 0 lifts that."`
	OwnASN      uint32         `name:"own-asn" placeholder:"N" help:"The network of an MRT dump's routes that have no AS path."`
	File        string         `arg:"" help:"The new list. For networks, it may be an MRT table dump."`
}

func (c *targetsSetCommand) Run(ctx context.Context) error {
	text, err := wait.For(ctx, func() ([]byte, error) { return readSetting(c.List, c.File, c.OwnASN) })
	if err != nil {
		return err
	}
	allowed := url.Values{}
	if c.AllowEmpty {
		allowed.Set(api.AllowEmpty, "")
	}
	if c.AllowShrink {
		allowed.Set(api.AllowShrink, "")
	}
	if c.MaxAge != nil {
		allowed.Set(api.MaxAge, c.MaxAge.String())
	}
	path := api.PathSettings + string(c.List) + "?" + allowed.Encode()
	var saved api.Saved
	if err := c.command(ctx, http.MethodPut, path, text, &saved); err != nil {
		return err
	}
	if len(saved.UnknownSites) > 0 {
		fmt.Fprintf(os.Stderr, "Warning: no agent has reported from %q. Until one does, the weights there are spread over all sites.\n", saved.UnknownSites)
	}
	_, err = fmt.Printf("Saved the %s list. Entries: %d.\n", c.List, saved.Entries)
	return err
}

// readSetting checks a list here, where an error can name its file.
func readSetting(name api.Setting, path string, ownASN uint32) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	var text []byte
	if file := bufio.NewReader(f); name == api.Networks && mrtdump.Is(file) {
		text, err = readDump(path, file, ownASN)
	} else {
		text, err = io.ReadAll(io.LimitReader(file, api.MaxSettingBytes+1))
	}
	if err == nil {
		_, err = state.CheckSetting(name, path, text)
	}
	return text, err
}

func readDump(path string, file *bufio.Reader, ownASN uint32) ([]byte, error) {
	networks, err := mrtdump.Read(file, ownASN)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if networks.Local > 0 {
		fmt.Fprintf(os.Stderr, "Warning: prefixes with no AS path are left out: %d. Give --own-asn to list them as your own.\n", networks.Local)
	}
	return networks.Text, nil
}

type targetsShowCommand struct {
	listFlags
}

func (c *targetsShowCommand) Run(ctx context.Context) error {
	var text []byte
	if err := c.get(ctx, api.PathSettings+string(c.List), &text); err != nil {
		return readFailure(err, false)
	}
	if doubt := state.Doubt(c.List, text); doubt != nil {
		fmt.Fprintln(os.Stderr, "Warning:", doubt)
	}
	_, err := os.Stdout.Write(text)
	return err
}
