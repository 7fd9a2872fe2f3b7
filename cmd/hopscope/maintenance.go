package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/maintenance"
)

type maintenanceCommands struct {
	Add    maintenanceAddCommand    `cmd:"" help:"Keep faults within an AS, a site, an AS at one site or a link from paging for a time."`
	List   maintenanceListCommand   `cmd:"" help:"Show the windows that have not ended."`
	Remove maintenanceRemoveCommand `cmd:"" help:"End a window now. A fault that is still open then pages."`
}

type maintenanceAddCommand struct {
	clusterFlags
	ASN   uint32        `xor:"asn" placeholder:"N" help:"The network that is worked on. With --site, only as far as that site alone suffers."`
	Site  string        `xor:"site" placeholder:"NAME" help:"The site that is worked on."`
	Link  []netip.Addr  `xor:"asn,site" placeholder:"ADDR" help:"The two addresses of the link that is worked on."`
	From  clock.Time    `placeholder:"TIME" help:"The start, in RFC 3339. The default is now."`
	Until clock.Time    `xor:"end" required:"" placeholder:"TIME" help:"The end, in RFC 3339."`
	For   time.Duration `xor:"end" required:"" placeholder:"4h" help:"How long it lasts."`
	Note  string        `placeholder:"TEXT" help:"Why, such as the provider's ticket."`
}

// Validate is called by the parser, whose tags cannot ask for any of three flags.
func (c *maintenanceAddCommand) Validate() error {
	if c.ASN == 0 && c.Site == "" && c.Link == nil {
		return errors.New("give --asn, --site, both of them, or --link")
	}
	return nil
}

func (c *maintenanceAddCommand) Run(ctx context.Context) error {
	w := maintenance.Window{ASN: c.ASN, Site: c.Site, Link: c.Link, From: c.From, Note: c.Note, By: cmp.Or(os.Getenv("SUDO_USER"), os.Getenv("USER"))}
	w.Until = cmp.Or(c.Until, cmp.Or(c.From, clock.Now()).Add(c.For))
	body, err := json.Marshal(w)
	if err == nil {
		err = c.editWindows(ctx, http.MethodPost, api.PathMaintenance, body, &w)
	}
	if err != nil {
		return err
	}
	if w.Until <= clock.Now() {
		fmt.Fprintf(os.Stderr, "This window has ended, so it counts only in reports. If that is a mistake, remove it within %.0f minutes.\n", maintenance.SlipWithin.Minutes())
	}
	return printWindow(&w)
}

func printWindow(w *maintenance.Window) error {
	_, err := fmt.Printf("%s  %s to %s  %s  by %q  %q\n", w.ID, w.From.Std().UTC().Format(time.RFC3339), w.Until.Std().UTC().Format(time.RFC3339), w.Subject(), w.By, w.Note)
	return err
}

type maintenanceListCommand struct {
	clusterFlags
	JSON bool `help:"Print JSON."`
}

func (c *maintenanceListCommand) Run(ctx context.Context) (err error) {
	var windows []maintenance.Window
	switch err = c.get(ctx, api.PathMaintenance, &windows); {
	case err != nil:
		return readFailure(err, c.JSON)
	case c.JSON:
		return printJSON(windows)
	case len(windows) == 0:
		_, err = fmt.Println("No work is planned.")
	}
	for i := range windows {
		err = cmp.Or(err, printWindow(&windows[i]))
	}
	return err
}

type maintenanceRemoveCommand struct {
	clusterFlags
	ID string `arg:"" help:"A window's id."`
}

func (c *maintenanceRemoveCommand) Run(ctx context.Context) error {
	if err := c.editWindows(ctx, http.MethodDelete, api.PathMaintenance+"/"+url.PathEscape(c.ID), nil, nil); err != nil {
		return err
	}
	_, err := fmt.Printf("%s has ended.\n", c.ID)
	return err
}

// editWindows repeats an edit that another has overtaken, since each concerns only its own window.
func (f *clusterFlags) editWindows(ctx context.Context, method, path string, body []byte, out any) (err error) {
	const patience, step = 2 * time.Minute, 10 * time.Millisecond
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	// One of the rivals wins each round. Random pauses that grow keep the rest from meeting again.
	for pause := step; ; pause += step {
		err = f.command(ctx, method, path, body, out)
		if refusal, refused := errors.AsType[*api.Error](err); !refused || refusal.Code != api.Throttled || !wait.Sleep(waiting, rand.N(pause)) {
			return err
		}
	}
}
