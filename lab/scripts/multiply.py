#!/usr/bin/env python3
"""Make a workload several times as large, with the same routes and the same load on each ledger.

    multiply.py SMALL LARGE 4 L00-L09 L18-L27

The copies form a ring: each link that is named joins its first ledger to the second ledger of the
next copy. A payment whose cheapest route crosses such a link ends in another copy. Each copy
trusts its own notaries and the next copy's, so that no one committee can serve them all.
"""

import csv
import functools
import json
import sys
from pathlib import Path

small, large, copies = Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3])
network, marks = (json.loads((small / name).read_text()) for name in ("network.json", "marks.json"))
assert len(network["trust"]) == 1 and not json.loads((small / "events.json").read_text())
forward = {tuple(link.split("-")) for link in sys.argv[4:]}


def rename(name, copy):
    return f"{name}{chr(ord('a') + copy % copies)}"


def connector(firm, copy):
    pairs = firm["pairs"]
    ahead = {p["to"] for p in pairs if (p["from"], p["to"]) in forward}
    place = {ledger: rename(ledger, copy + (ledger in ahead)) for ledger in firm["accounts"]}
    return {"id": rename(firm["id"], copy), "trust": rename("T", copy),
            "accounts": {place[ledger]: balance for ledger, balance in firm["accounts"].items()},
            "pairs": [{**p, "from": place[p["from"]], "to": place[p["to"]]} for p in pairs]}


@functools.cache
def distances(destination, amount):
    """For each ledger, how many copies ahead its cheapest route to the destination ends."""
    best, queue = {destination: (amount, 0)}, [destination]
    for here in queue:
        due, ahead = best[here]
        for pair in into[here]:
            source, cost = pair["from"], -(-due * pair["rate"][0] // pair["rate"][1]) + pair["fee"]
            if source not in best or cost < best[source][0]:
                best[source] = cost, ahead + ((source, here) in forward) - ((here, source) in forward)
                queue.append(source)
    return {ledger: ahead for ledger, (_, ahead) in best.items()}


into = {l["id"]: [p for firm in network["connectors"] for p in firm["pairs"] if p["to"] == l["id"]]
        for l in network["ledgers"]}
(trust,), each = network["trust"].values(), range(copies)
large.mkdir(parents=True, exist_ok=True)
(large / "events.json").write_text("[]\n")
(large / "marks.json").write_text(json.dumps({**marks, "rate": marks["rate"] * copies}))
(large / "network.json").write_text(json.dumps({
    **network,
    "ledgers": [{**l, "id": rename(l["id"], c), "trust": rename("T", c)} for c in each for l in network["ledgers"]],
    "notaries": [{"id": rename(n["id"], c)} for c in each for n in network["notaries"]],
    "trust": {rename("T", c): {**trust, "notaries": [rename(n, k) for k in (c, c + 1) for n in trust["notaries"]]}
              for c in each},
    "connectors": [connector(firm, c) for c in each for firm in network["connectors"]]}))

with open(small / "payments.csv", newline="") as file:
    header, *rows = csv.reader(file)
payments = []
for start, sender, receiver, amount, *rest in rows:
    (source, payer), (destination, payee) = sender.split(":"), receiver.split(":")
    ahead = distances(destination, 1 << int(amount).bit_length() - 1)[source]
    for c in each:  # Out of step, or the copies' payments would share batches that real ones would not.
        payments.append((int(start) + 137 * c, f"{rename(source, c)}:{payer}",
                         f"{rename(destination, c + ahead)}:{payee}", amount, *rest))
with open(large / "payments.csv", "w", newline="") as file:
    csv.writer(file, lineterminator="\n").writerows([header, *sorted(payments, key=lambda p: p[0])])
