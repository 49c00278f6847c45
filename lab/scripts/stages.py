#!/usr/bin/env python3
"""Where the time of a run's prompt payments went, on average and for the slowest 1%: stages.py OUT [FROM_SECOND]

It also shows how far locking and settling were above the least that distance and commits allow on the ledgers that each payment took.
"""

import collections
import csv
import gzip
import json
import sys
from pathlib import Path

history, begin = Path(sys.argv[1]) / "history", 1000 * int(sys.argv[2] if sys.argv[2:] else 10)


def lines(path):
    return map(json.loads, (gzip.open if path.suffix == ".gz" else open)(path))


zero = next(lines(next(history.glob("run.jsonl*"))))["zero"]
rows = list(csv.DictReader(open(history / "workload/payments.csv")))
network = json.loads((history / "workload/network.json").read_text())
sites = {node["id"]: node.get("site") for node in network["ledgers"] + network["connectors"]}
distance, commit = collections.Counter(), collections.Counter()
for event in json.loads((history / "workload/events.json").read_text()):
    if "for_ms" not in event and event["do"] == "delay":
        distance[frozenset(site.removeprefix("site:") for site in event["target"] + event.get("peers", []))] += event["ms"]
    elif "for_ms" not in event and event["do"] == "slow_commit":
        commit.update({target.removesuffix("/*"): event["ms"] for target in event["target"]})
pairs = {(c["id"], pair["from"], pair["to"]) for c in network["connectors"] for pair in c["pairs"]}
members = 3 * max(trust["f"] for trust in network["trust"].values()) + 1


def via(a, b, c):
    return distance[frozenset((a, b))] + distance[frozenset((b, c))]


def detours(ledger, payees):
    """How much further a route is, hop by hop, for where its connectors are."""
    payee, rest = payees[ledger], {l: p for l, p in payees.items() if l != ledger}
    onward = [l for l in rest if (payee, ledger, l) in pairs]
    if not onward:
        return 0
    a, b = sites[ledger], sites[onward[0]]
    return via(a, sites[payee], b) - via(a, a, b) + detours(onward[0], rest)


def floors(source, destination, ledgers):
    """The least time to lock every hop at once, and to settle by the votes of the nearest notaries."""
    first, last = sites[source], sites[destination]
    votes = {l: sorted(via(last, n.get("site"), sites[l]) for n in network["notaries"])[:members] for l in ledgers}
    return max(via(first, sites[l], last) + commit[l] for l in ledgers), max(max(votes[l], default=0) + commit[l] for l in ledgers)


seen, ids, attempts = collections.defaultdict(dict), {}, collections.defaultdict(set)
for path in history.glob("wallets/*"):
    for x in lines(path):
        payment = x.get("event", {}).get("payment", {})
        if x["kind"] in ("order", "accept"):
            seen[x["row"]].setdefault(x["kind"], x["at"])
        elif payment.get("state") in ("offered", "paid"):
            seen[x["row"]][payment["state"]], ids[x["row"]] = x["at"], payment["id"]
        if payment.get("id"):
            attempts[x["row"]].add(payment["id"])
prepared, executed, payees = (collections.defaultdict(dict) for _ in range(3))
for path in history.glob("ledgers/*/shown*"):
    for x in lines(path):
        (prepared if x["state"] == "prepared" else executed)[x.get("payment")][path.parent.name] = x["at"]
        payees[x.get("payment")][path.parent.name] = x.get("payee")

names = "order", "first escrow", "other escrows", "offer", "accept", "first executed", "all executed"
times = []
for row, at in seen.items():
    if "paid" in at and rows[row]["action_ms"] == "0" and int(rows[row]["start_ms"]) >= begin:
        locked, freed = prepared[ids[row]], executed[ids[row]].values()
        marks = [zero + 1000 * int(rows[row]["start_ms"]), at["order"], min(locked.values()), max(locked.values()), at["offered"],
                 at.get("accept", at["offered"]), min(freed), max(*freed, at["paid"])]
        stages = [(b - a) / 1000 for a, b in zip(marks, marks[1:])]
        source, destination = (rows[row][end].split(":")[0] for end in ("sender", "receiver"))
        lock, settle = floors(source, destination, locked)
        times.append({"all": sum(stages), **dict(zip(names, stages)), "locking over its floor": sum(stages[1:4]) - lock,
                      "settling over its floor": sum(stages[5:]) - settle, "connectors' detours": detours(source, payees[ids[row]]),
                      "% with a second attempt": 100 * (len(attempts[row]) > 1)})
times.sort(key=lambda t: t["all"])
print(f"{'':26}{'p50':>8}{'p90':>8}{'p99':>8}{'mean':>8}{'mean of the slowest 1%':>24}")
slowest = times[len(times) * 99 // 100:]
for name in times[0]:
    each = sorted(t[name] for t in times)
    print(f"{name:26}", *(f"{each[len(each) * percent // 100]:7.0f}" for percent in (50, 90, 99)),
          f"{sum(each) / len(each):7.1f} {sum(t[name] for t in slowest) / len(slowest):23.1f}")
