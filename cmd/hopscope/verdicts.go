package main

import (
	"context"
	"fmt"
	"net/netip"
	"net/url"

	"hopscope/internal/model/api"
	"hopscope/internal/serve/report"
)

type verdictsCommand struct {
	clusterFlags
	JSON    bool       `help:"Print the answer as JSON."`
	Watch   bool       `xor:"mode" help:"Go on, printing the answer whenever a verdict changes or a read is refused."`
	History bool       `xor:"mode" help:"List past changes to verdicts."`
	Near    netip.Addr `placeholder:"ADDR" help:"Keep only verdicts on links from this address, in either direction."`
	Far     netip.Addr `placeholder:"ADDR" help:"Keep only verdicts on links to this address, in either direction."`
	// It is not --site, which a host's config file may set for its agent.
	From string `placeholder:"SITE" help:"Keep only verdicts that hurt traffic from this site."`
	To   string `placeholder:"PREFIX" help:"Keep only verdicts that hurt traffic to this prefix or address."`
	ASN  string `placeholder:"N" help:"Keep only verdicts at this network's routers, or that hurt its prefixes."`
}

func (c *verdictsCommand) Run(ctx context.Context) error {
	query := url.Values{}
	for name, end := range map[string]netip.Addr{"near": c.Near, "far": c.Far} {
		if end.IsValid() {
			query.Set(name, end.String())
		}
	}
	for name, value := range map[string]string{"site": c.From, "prefix": c.To, "asn": c.ASN} {
		if value != "" {
			query.Set(name, value)
		}
	}
	switch {
	case c.Watch:
		return c.watch(ctx, query)
	case c.History:
		return c.history(ctx, query)
	}
	var answer api.Answer
	if err := c.get(ctx, api.PathVerdicts+"?"+query.Encode(), &answer); err != nil {
		return readFailure(err, c.JSON)
	}
	return c.print(answer)
}

func (c *verdictsCommand) print(answer api.Answer) error {
	if c.JSON {
		answer.Answer = answer.Brief()
		return printJSON(answer)
	}
	return printText(report.Answer(answer))
}

func (c *verdictsCommand) history(ctx context.Context, query url.Values) error {
	var history api.History
	if err := c.get(ctx, api.PathHistory+"?"+query.Encode(), &history); err != nil {
		return readFailure(err, c.JSON)
	}
	if c.JSON {
		return printJSON(history)
	}
	return printText(report.History(history))
}

func (c *verdictsCommand) watch(ctx context.Context, query url.Values) error {
	cluster, err := c.Client()
	if err != nil {
		return err
	}
	defer cluster.Close()
	var shown string
	return cluster.WatchHealth(ctx, query, func(answer api.Answer, refusal *api.Error) error {
		gist := gistOf(answer, refusal)
		if gist == shown {
			return nil
		}
		switch shown = gist; {
		case refusal == nil:
			return c.print(answer)
		case c.JSON:
			return printJSON(refusal)
		}
		_, err := fmt.Println("Refused, so the network's state is unknown:", refusal)
		return err
	})
}

// gistOf is equal for two reads that would tell the reader nothing new.
func gistOf(answer api.Answer, refusal *api.Error) string {
	if refusal != nil {
		return string(refusal.Code)
	}
	claims := map[string]string{}
	for i := range answer.Verdicts {
		v := &answer.Verdicts[i]
		claims[v.ID] = fmt.Sprint(v.Standing(), v.ASNs, v.Networks, v.Bystanders, v.Owners, v.Doubts, v.Severity, v.Site, v.Maintenance, v.Only, v.OutOfSight())
	}
	return fmt.Sprint(claims, answer.SitesBehind, answer.SitesQuiet, answer.Health, answer.MayCross, answer.Watermark.Sub(answer.EvidenceThrough) > api.SilentAfter)
}
