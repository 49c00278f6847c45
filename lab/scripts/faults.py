#!/usr/bin/env python3
"""Turn a calm workload into one with faults.

    lab/scripts/faults.py amnesia|treachery|cuts|tangle|brink|outage|sites CALM OUT

CALM is a workload with no events, such as meridian. Its network and payments are kept,
and its marks replaced. Faults fall on the busiest nodes. The timeline is written for
300 s and stretched to the calm workload's length. The same input gives the same bytes.
"""

import argparse
import csv
import json
from collections import Counter, defaultdict
from fractions import Fraction
from pathlib import Path

CHEATS = ["stall", "withhold", "underpay", "tamper", "forge"]


class Workload:
    def __init__(self, folder):
        self.network = json.loads((folder / "network.json").read_text())
        self.marks = json.loads((folder / "marks.json").read_text())
        with open(folder / "payments.csv", newline="") as file:
            self.rows = list(csv.DictReader(file))
        self.stretch = self.marks["seconds"] / 300
        self.events, self.marks["marks"] = [], []
        self.ledgers, self.connectors = self.busiest()
        self.notaries = [notary["id"] for notary in self.network["notaries"]]

    def busiest(self):
        """Ledgers, and each link's cheapest connector, by their traffic over shortest routes."""
        offers = defaultdict(lambda: defaultdict(list))
        for connector in self.network["connectors"]:
            for pair in connector["pairs"]:
                offers[pair["from"]][pair["to"]].append((Fraction(*pair["rate"]), connector["id"]))
        ledgers, connectors = Counter(), Counter()
        corridors = Counter((r["sender"].split(":")[0], r["receiver"].split(":")[0]) for r in self.rows)
        for (source, destination), count in corridors.items():
            paths, queue = {source: [source]}, [source]
            for here in queue:
                for there in offers[here]:
                    if there not in paths:
                        paths[there] = paths[here] + [there]
                        queue.append(there)
            path = paths[destination]
            ledgers.update(dict.fromkeys(path, count))
            connectors.update({min(offers[a][b])[1]: count for a, b in zip(path, path[1:])})
        return [name for name, _ in ledgers.most_common()], [name for name, _ in connectors.most_common()]

    def at(self, second):
        return round(second * self.stretch * 1000)

    def event(self, second, seconds, do, targets, excused=False, **details):
        at_ms, for_ms = self.at(second), round(seconds * 1000 * min(1, self.stretch))
        if targets:  # A small network has no twelfth busiest connector.
            self.events.append({"at_ms": at_ms, "for_ms": for_ms, "do": do, "target": targets, **details})
        if excused:
            self.marks["excused"].append([at_ms, at_ms + for_ms])

    def mark(self, label, begin=0, end=None, **limits):
        window = {"from_ms": self.at(begin), **({"to_ms": self.at(end)} if end else {})}
        self.marks["marks"].append({"class": label, "outcome": "paid", **window, **limits})

    def fund(self, times):
        """The calm workload funds a second of traffic. Faults hold money for longer."""
        for connector in self.network["connectors"]:
            connector["accounts"] = {ledger: times * amount for ledger, amount in connector["accounts"].items()}

    def write(self, name, folder):
        folder.mkdir(parents=True, exist_ok=True)
        self.marks["name"] = name
        self.events.sort(key=lambda event: event["at_ms"])
        for file, document in [("network", self.network), ("events", self.events), ("marks", self.marks)]:
            (folder / f"{file}.json").write_text(json.dumps(document, indent=1) + "\n")
        with open(folder / "payments.csv", "w", newline="") as file:
            writer = csv.DictWriter(file, self.rows[0].keys(), lineterminator="\n")
            writer.writeheader()
            writer.writerows(self.rows)


def each(ledgers, part):
    return [f"{ledger}/{part}" for ledger in ledgers]


def amnesia(w):
    """Every kind of node comes back with an empty disk, and with an old one. Then all lose power.

    One payment in five is universal. Every notary loses its disk, f at a time, so the committee
    cannot escape. Some of the losses follow the power cut, while the network is barely back.
    """
    for row in w.rows[::5]:
        row["mode"] = "universal"
    w.fund(3)
    w.network["bounds"]["down_ms"] = 5_000
    w.marks["settle_ms"] = {"atomic": 10_000, "universal": 60_000}
    empty, old = {"disk": "empty"}, {"disk": "old", "age_ms": w.at(25)}
    f = min(trust["f"] for trust in w.network["trust"].values())
    w.event(15, 5, "kill", ["notaries/leader"], **empty)
    for i in range(5):
        w.event(40 + 25 * i, 5, "kill", w.notaries[i * f:(i + 1) * f], **(empty if i % 2 else old))
    w.event(25, 5, "kill", w.connectors[:4], **empty)
    w.event(50, 2, "kill", each(w.ledgers[:2], "wallet"), **empty)
    w.event(75, 5, "kill", w.connectors[:8], **old)
    w.event(100, 2, "kill", each(w.ledgers[1:5], "wallet"), **old)
    w.event(125, 5, "kill", each(w.ledgers[:4], "leader"), **empty)
    w.event(150, 5, "kill", each(w.ledgers[:4], "leader"), **old)
    w.event(165, 5, "kill", ["notaries/leader"], **old)
    everything = each(w.ledgers, "*") + each(w.ledgers, "wallet") + w.notaries + [c["id"] for c in w.network["connectors"]]
    w.event(200, 5, "kill", everything, excused=True, disk="synced")
    w.event(235, 2, "kill", ["notaries/leader", w.connectors[0], f"{w.ledgers[0]}/wallet", f"{w.ledgers[0]}/leader"], **empty)
    w.mark("declined", max_percent=0)
    w.mark("honest", end=190, min_percent=99.5)
    w.mark("honest", begin=10, end=190, within_ms=1_000, min_percent=95)
    w.mark("honest", end=190, within_ms=5_000, min_percent=95, every_ms=10_000)
    w.mark("honest", begin=220, min_percent=99.5)  # 15 s after the power is back.
    w.mark("honest", begin=250, within_ms=1_000, min_percent=99)


def treachery(w):
    """Universal mode, while connectors crash and cheat, and ledgers lose their leaders.

    One payment in ten is signed in its last second, when a connector has the least time to claim.
    No window is excused: an honest connector that loses money fails the run.
    """
    for i, row in enumerate(w.rows):
        row["mode"] = "universal"
        if i % 10 == 0 and row["class"] == "honest":
            row.update({"class": "last-moment", "action": "deadline", "action_ms": -(i // 10 % 1000)})
    w.fund(4)
    w.network["bounds"]["down_ms"] = 8_000
    w.marks["settle_ms"]["universal"] = 70_000
    firms, ledgers = w.connectors, w.ledgers
    w.event(20, 8, "kill", firms[:4], disk="synced")
    w.event(40, 10, "kill", each(ledgers[:4], "leader"), disk="synced")
    w.event(60, 15, "misbehave", firms[4:5], how=["stall"])
    w.event(80, 15, "misbehave", firms[5:6], how=["withhold"])
    w.event(100, 15, "misbehave", firms[6:7], how=["underpay", "tamper", "forge"])
    # The case that a gap is made for: a failover, a connector's downtime, and another failover.
    w.event(130, 5, "pause", each(ledgers[:4], "leader"))
    w.event(131, 8, "kill", firms[:4] + firms[7:11], disk="empty")
    w.event(139, 5, "kill", each(ledgers[:4], "leader"), disk="synced")
    w.event(165, 8, "pause", firms[:2])
    w.event(185, 8, "partition", firms[2:4])
    w.event(205, 20, "misbehave", firms[11:14], how=CHEATS)
    w.event(210, 10, "partition", each(ledgers[:2], "leader"))
    w.event(215, 8, "kill", firms[:4], disk="old", age_ms=w.at(60))
    w.event(240, 10, "kill", each(ledgers, "leader"), disk="synced")
    w.mark("declined", max_percent=0)
    w.mark("honest", min_percent=98)
    w.mark("honest", begin=10, within_ms=1_000, min_percent=92)
    w.mark("honest", within_ms=5_000, min_percent=80, every_ms=10_000)
    w.mark("honest", begin=265, within_ms=1_000, min_percent=99)
    w.mark("last-moment", min_percent=95)


def partial(w):
    """What the two workloads of partial cuts share. No window is excused."""
    for row in w.rows[::3]:
        row["mode"] = "universal"
    w.fund(3)
    w.mark("honest", min_percent=99.5)
    w.mark("honest", within_ms=3_000, min_percent=95, every_ms=10_000)


def cuts(w):
    """A ledger's leader is cut off from one kind of node at a time, and still reaches its followers."""
    partial(w)
    first, second, last = w.ledgers[0], w.ledgers[1], w.ledgers[-1]
    w.event(15, 30, "partition", [f"{first}/leader"], peers=w.notaries)
    w.event(60, 30, "partition", [f"{second}/leader"], peers=[c["id"] for c in w.network["connectors"]])
    w.event(105, 30, "partition", [f"{first}/leader"], one_way=True)
    w.event(150, 30, "partition", [f"{first}/leader"], peers=[f"{first}/follower"])
    w.event(195, 30, "partition", ["notaries/leader"], peers=each(w.ledgers, "*"))
    w.event(240, 30, "partition", [f"{last}/wallet"], peers=[f"{last}/leader"])


def tangle(w):
    """Cuts that no choice of leader would get round, cuts in one direction, and cuts among the other nodes."""
    partial(w)
    firms, wallets, leaders = [c["id"] for c in w.network["connectors"]], each(w.ledgers, "wallet"), each(w.ledgers, "leader")
    for replica, peers in enumerate([w.notaries, firms, wallets]):
        w.event(10, 30, "partition", each(w.ledgers, replica), peers=peers)
    w.event(50, 30, "partition", leaders, peers=w.notaries + firms + wallets, one_way=True)
    w.event(90, 30, "partition", w.notaries + firms + wallets, peers=leaders, one_way=True)
    w.event(105, 10, "kill", each(w.ledgers[:2], "follower"), disk="kept")
    w.event(130, 30, "partition", wallets, peers=["notaries/leader", w.notaries[-1]])
    w.event(170, 30, "partition", wallets, peers=w.connectors[:3])
    w.event(210, 30, "partition", w.notaries[:1], peers=w.notaries[1::2])
    w.event(250, 30, "partition", w.notaries[:2], peers=w.notaries[2:4])


def brink(w):
    """Every receiver signs only just in good time, while one thing at a time goes wrong near it.

    No window is excused, so the audit's rule 6 asks that nearly all of them are paid.
    """
    for i, row in enumerate(w.rows):
        row.update({"mode": ["atomic", "universal"][i % 2], "deadline_ms": 10_000, "action": "deadline", "action_ms": -500 - i // 2 % 100})
    w.fund(10)
    w.marks["settle_ms"]["atomic"] = 10_000
    wallets, leaders, notary = each(w.ledgers, "wallet"), each(w.ledgers, "leader"), ["notaries/leader"]
    w.event(20, 6, "kill", leaders, disk="synced")
    w.event(40, 6, "pause", leaders)
    w.event(60, 12, "partition", leaders)
    w.event(80, 6, "kill", notary, disk="synced")
    w.event(100, 6, "pause", notary)
    w.event(120, 12, "partition", notary)
    w.event(140, 30, "misbehave", notary, how=["silent", "lie", "equivocate", "censor"])
    w.event(150, 30, "delay", wallets, ms=w.network["bounds"]["message_ms"])
    w.event(150, 30, "skew", w.notaries, ms=w.network["bounds"]["skew_ms"])
    w.event(190, 3, "kill", wallets, disk="synced")
    w.event(200, 3, "pause", wallets)
    w.event(210, 10, "partition", wallets, peers=leaders)
    # Signatures fall due the moment that each of these ends, at different points in TCP's backoff.
    for second, seconds in [(230, 2.5), (255, 7.5), (285, 5)]:
        w.event(second, seconds, "partition", wallets)
    w.mark("honest", min_percent=75)


def dealt(w, count):
    """Every node but the notaries, dealt out in turn to so many machines."""
    nodes = [f"{l['id']}/{i}" for l in w.network["ledgers"] for i in range(l["replicas"])] + each(w.ledgers, "wallet")
    nodes += [c["id"] for c in w.network["connectors"]]
    return [nodes[i::count] for i in range(count)]


def outage(w):
    """The power cuts and partitions of journal/many-machines.md, with their marks, on one machine. CALM should last 180 s."""
    w.stretch = w.marks["seconds"] / 180
    w.fund(3)
    w.network["bounds"]["down_ms"] = 15_000
    w.marks["settle_ms"]["atomic"] = 10_000
    machines = dealt(w, 22)
    w.event(20, 5, "kill", machines[0], disk="synced")
    w.event(45, 5, "kill", ["notaries/leader"], disk="synced")
    w.event(70, 8, "partition", machines[1])
    w.event(95, 8, "partition", dealt(w, 3)[0] + w.notaries[:2])
    w.event(121, 4, "kill", sum(machines, w.notaries), disk="synced")
    w.marks["excused"].append([w.at(119), w.at(132)])
    w.mark("declined", max_percent=0)
    w.mark("honest", begin=5, end=17, within_ms=1_000, min_percent=99)
    w.mark("honest", end=110, min_percent=80)
    w.mark("honest", begin=160, within_ms=1_000, min_percent=99)


def sites(w):
    """Three sites with round trips of 80 ms, and a replica of each ledger at each. lab/scripts/congest runs it on a throttled network."""
    w.fund(3)
    w.network["bounds"]["commit_ms"] = 100
    places = [nodes + w.notaries[i::3] for i, nodes in enumerate(dealt(w, 3))]
    for i in range(3):
        w.events.append({"at_ms": 0, "do": "delay", "target": places[i], "peers": places[i - 1], "ms": 40})
    w.mark("declined", max_percent=0)
    w.mark("honest", min_percent=99.9)


def main():
    recipes = {recipe.__name__: recipe for recipe in (amnesia, treachery, cuts, tangle, brink, outage, sites)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("name", choices=recipes)
    parser.add_argument("calm", type=Path)
    parser.add_argument("out", type=Path)
    args = parser.parse_args()
    workload = Workload(args.calm)
    recipes[args.name](workload)
    workload.write(args.name, args.out)


if __name__ == "__main__":
    main()
