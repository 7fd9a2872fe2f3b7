package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"

	"hopscope/internal/model/api"
)

type closeCommand struct {
	clusterFlags
	Note string `required:"" placeholder:"TEXT" help:"Why, such as the provider's ticket. It stays with the verdict."`
	By   string `placeholder:"NAME" help:"Who closes it, beside the credential's name. The default is your login."`
	ID   string `arg:"" help:"An open verdict's id, such as v-18."`
}

func (c *closeCommand) Run(ctx context.Context) error {
	asked := api.Close{Note: c.Note, By: cmp.Or(c.By, os.Getenv("SUDO_USER"), os.Getenv("USER"))}
	body, err := json.Marshal(asked)
	if err = cmp.Or(asked.Validate(), err); err != nil {
		return err
	}
	if err := c.command(ctx, http.MethodPost, api.PathVerdicts+"/"+url.PathEscape(c.ID)+api.SuffixClose, body, nil); err != nil {
		return err
	}
	_, err = fmt.Printf("%s is closed, with no proof of repair. If probes show the fault again, it gets a new verdict.\n", c.ID)
	return err
}
