package main

import (
	"fmt"
	"slices"
	"strings"

	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/sweep"
)

func when(needed bool, format string, args ...any) string {
	if !needed {
		return ""
	}
	return " " + fmt.Sprintf(format, args...)
}

// whole gives the flags that choose all the cases.
func (c *labSweepCommand) whole() string {
	return when(c.Scenario == "", "--networks %d --seed %d", c.Networks, *c.Seed) +
		when(!slices.Equal(c.Family, gen.FamilyNames()), "--family %s", strings.Join(c.Family, ",")) +
		when(len(c.Where) < 3, "--where %s", strings.Join(c.Where, ",")) + when(c.Pairs, "--pairs") + when(c.Sample > 0, "--sample %d", c.Sample)
}

func (c *labSweepCommand) replay(r *sweep.Result) string {
	family, seed := c.network(r.Network)
	return c.command(when(c.Scenario == "", "--family %s --seed %d", family, seed) + " --only " + r.Case)
}

func (c *labSweepCommand) command(cases string) string {
	return "hopscope lab sweep" + when(c.Scenario != "", "%s", c.Scenario) + cases + when(c.Size != "tiny", "--size %s", c.Size) +
		when(c.Quirks != gen.Realistic, "--quirks %s", c.Quirks) + when(c.Kind != "loss", "--kind %s", c.Kind) +
		when(c.Warm != 80, "--warm %g", c.Warm) + when(c.After != 20, "--after %g", c.After)
}
