#!/usr/bin/env python3
"""Where the time of a run's prompt payments went, on average and for the slowest 1%: stages.py OUT [FROM_SECOND]"""

import collections
import csv
import gzip
import json
import sys
from pathlib import Path

history, begin = Path(sys.argv[1]) / "history", 1000 * int(sys.argv[2] if sys.argv[2:] else 10)


def lines(pattern):
    for path in history.glob(pattern):
        yield from map(json.loads, (gzip.open if path.suffix == ".gz" else open)(path))


zero = next(lines("run.jsonl*"))["zero"]
rows = list(csv.DictReader(open(history / "workload/payments.csv")))
seen, ids = collections.defaultdict(dict), {}
for x in lines("wallets/*"):
    payment = x.get("event", {}).get("payment", {})
    if x["kind"] in ("order", "accept"):
        seen[x["row"]].setdefault(x["kind"], x["at"])
    elif payment.get("state") in ("offered", "paid"):
        seen[x["row"]][payment["state"]], ids[x["row"]] = x["at"], payment["id"]
prepared, executed = collections.defaultdict(list), collections.defaultdict(list)
for x in lines("ledgers/*/shown*"):
    (prepared if x["state"] == "prepared" else executed)[x.get("payment")].append(x["at"])

names = "order", "first hop", "other hops", "offer", "accept", "first executed", "all executed"
times = []
for row, at in seen.items():
    if "paid" in at and rows[row]["action_ms"] == "0" and int(rows[row]["start_ms"]) >= begin:
        locked, freed = prepared[ids[row]], executed[ids[row]]
        marks = [zero + 1000 * int(rows[row]["start_ms"]), at["order"], min(locked), max(locked), at["offered"], at["accept"],
                 min(freed), max(*freed, at["paid"])]
        times.append([(b - a) / 1000 for a, b in zip(marks, marks[1:])])
times.sort(key=sum)
print(f"p50 {sum(times[len(times) // 2]):.0f}, p99 {sum(times[len(times) * 99 // 100]):.0f} ms; mean of all/of the slowest 1%:")
slowest = times[len(times) * 99 // 100:]
print(*(f"{name} {sum(t[i] for t in times) / len(times):.1f}/{sum(t[i] for t in slowest) / len(slowest):.1f};"
        for i, name in enumerate(names)))
