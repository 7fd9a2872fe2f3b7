#!/usr/bin/env python3
"""Moves a site's hurt prefixes to another provider, and back after the repair.

Run it as root on the site's Linux router. docs/steering.md has the recipe.
"""

import argparse
import json
import os
import subprocess
import time

# An alternative that loses more than this is no improvement.
MOST_LOSS = 0.02
# A verdict that ends in these ways needs no repair. One that merely expired still does.
RELEASED = ("no_fault", "closed_by_hand")


def ask(*words):
    command = [args.hopscope, *words, "--server", args.server, "--json"]
    if args.secret_file:
        command += ["--secret-file", args.secret_file]
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE, timeout=60).stdout)


def repaired(verdict):
    """Only a word from the cluster counts. A verdict that lost its name is still open."""
    found = ask("explain", verdict)
    if "merged_into" in found:
        return repaired(found["merged_into"])
    return found["state"] == "cleared" or found.get("reason_code") in RELEASED


def next_hop(row):
    """Returns the route by the quickest egress that is shown to go round the fault, if any is."""
    hops = dict(args.via6 if ":" in row["prefix"] else args.via)
    clear = [
        a for a in row["alternatives"]
        if a["egress"] in hops and a["crosses_fault"] is False and a["loss"] <= MOST_LOSS and a["rtt_ms"]
    ]
    return hops[min(clear, key=lambda a: a["rtt_ms"])["egress"]] if clear else None


def wanted(moved):
    """Returns, for each verdict, the prefixes that it keeps away and their routes."""
    now = {verdict: dict(routes) for verdict, routes in moved.items() if not repaired(verdict)}
    for verdict in ask("verdicts")["verdicts"]:
        if verdict["state"] != "named" or verdict["scope"] in ("destination", "return_path"):
            continue
        for row in ask("affected", verdict["id"], "--site", args.site)["rows"]:
            if "prefix" in row and (hop := next_hop(row)):
                now.setdefault(verdict["id"], {}).setdefault(row["prefix"], hop)
    return now


def install(moved, installed):
    """Brings the steering table up to date. Where two verdicts move a prefix, the later one decides."""
    routes = {prefix: hop for each in moved.values() for prefix, hop in each.items()}
    for prefix in installed.keys() - routes.keys():
        subprocess.run(["ip", "route", "del", prefix, "table", args.table], check=False)
        print("moved back", prefix, flush=True)
    for prefix, hop in routes.items() - installed.items():
        subprocess.run(["ip", "route", "replace", prefix, "table", args.table, *hop.split()], check=True)
        print("moved", prefix, hop, flush=True)
    return routes


def save(moved):
    with open(args.state + ".new", "w") as file:
        json.dump(moved, file)
    os.replace(file.name, args.state)


def main():
    moved = {}
    if os.path.exists(args.state):
        with open(args.state) as file:
            moved = json.load(file)
    installed = install(moved, {})
    while True:
        try:
            now = wanted(moved)
        except subprocess.SubprocessError as error:
            print("leaving the routes as they are:", error, flush=True)
            now = moved
        if now != moved:
            # A crash in between must leave no route that the file lacks.
            save(moved | now)
            installed, moved = install(now, installed), now
            save(moved)
        time.sleep(1)


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--hopscope", default="hopscope", help="the program that reads the API")
parser.add_argument("--server", required=True)
parser.add_argument("--secret-file")
parser.add_argument("--site", required=True)
parser.add_argument("--table", default="100", help="the routing table for moved prefixes")
parser.add_argument("--state", required=True, help="a file that keeps the moves over a restart")
for flag in "--via", "--via6":
    parser.add_argument(flag, nargs=2, action="append", default=[], metavar=("EGRESS", "ROUTE"))
args = parser.parse_args()
main()
