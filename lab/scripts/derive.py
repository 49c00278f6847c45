#!/usr/bin/env python3
"""More workloads on Meridian's network: derive.py GENERATOR NAME FOLDER [the generator's options]"""

import importlib.util
import json
import sys
from collections import Counter

sys.dont_write_bytecode = True
spec = importlib.util.spec_from_file_location("generate", sys.argv.pop(1))
generate = importlib.util.module_from_spec(spec)
spec.loader.exec_module(generate)


def lone(world):
    """Four-hop payments that never overlap, in each mode by turns."""
    corridors, net = generate.meridian_network(world, "atomic"), world.net
    for i, start in enumerate(range(2_000, world.seconds * 1000, 3_600_000 // world.rate)):
        mode, cents, route = ("atomic", "universal")[i % 2], world.cents(), None
        while not route or len(route.ledgers) != 4:
            source, dest = corridors.draw(world.rng)
            route = net.route(source, dest, net.amount(dest, cents), mode)
        world.pay(start, world.customer(source, 0.8), world.customer(dest, 0.9), cents, mode, mode)
    world.fund()
    for mode in ("atomic", "universal"):
        world.mark(mode, min_percent=100)


def crowd(world):
    """Four in five receivers wait for 150 s. At the default rate, that keeps 500,000 payments in flight."""
    corridors = generate.meridian_network(world, "atomic")
    world.traffic(corridors, world.starts(0.2), "atomic")
    world.traffic(corridors, world.starts(0.8), "atomic", "slow", lambda: ("accept", world.rng.randint(145_000, 155_000)), 165_000)
    world.fund()
    world.standard_marks()
    world.standard_marks("slow")


def storm(world):
    """The peak hour, and 20,000 unanswered payments whose deadlines all fall in one second."""
    corridors, rng = generate.everyday(world, "atomic"), world.rng
    for start in [rng.randrange(world.at(5), world.at(35)) for _ in range(20_000)]:
        source, dest = corridors.draw(rng)
        world.pay(start, world.outsider(source, rng.randrange(10_000)), world.outsider(dest, rng.randrange(10_000)),
                  100, "atomic", "storm", ("never", 0), world.at(40) + rng.randrange(1000) - start)
    world.fund()
    world.standard_marks()
    world.mark("honest", begin=38, end=46, within_ms=1_000, min_percent=99, every_ms=1_000)
    world.mark("storm", "refused", max_percent=0)


def soak(world):
    """The peak hour for 30 minutes, in which the busiest node of each kind is restarted six times."""
    generate.meridian(world)
    (home, _), = Counter(p.sender[0] for p in world.payments).most_common(1)
    down = {f"{world.busiest_ledgers()[0]}/follower": 5, "notaries/leader": 5,
            world.busiest_connectors()[0]: 0.2, f"{home}/wallet": 0.2}  # These two have no stand-in.
    for first in range(60, 1800, 325):
        for i, (node, seconds) in enumerate(down.items()):
            world.event(first + 25 * i, seconds, "kill", node, disk="kept")


def flood(world):
    """The peak hour, half of it universal, while a customer, a wallet, a connector and f notaries flood, by turns and then together."""
    corridors, net, rng = generate.meridian_network(world, "atomic"), world.net, world.rng
    for mode in ("atomic", "universal"):
        world.traffic(corridors, world.starts(0.5), mode)
    for start in world.starts(0.02):
        source, dest = corridors.draw(rng)
        world.pay(start, world.outsider(source, 1 + rng.randrange(400)), world.outsider(dest, 1 + rng.randrange(400)),
                  world.cents(), "atomic", "unanswered", ("never", 0), rng.randint(2_000, 5_000))
    world.fund()

    # The customer shares its wallet with the most others. The wallet is the busiest ledger's, and so is the connector.
    (home, _), = Counter(p.sender[0] for p in world.payments).most_common(1)
    hub = world.busiest_ledgers()[0]
    for ledger in (home, hub):
        net.ledgers[ledger]["balance"] = max(net.ledgers[ledger]["balance"], net.amount(ledger, 10_000_000))
    connector = next(c for c in world.busiest_connectors() if hub in net.connectors[c]["accounts"])
    turns = [["%s:%d" % world.outsider(home, 0)], [f"{hub}/wallet"], [connector], ["notaries/leader", "notaries/follower"]]
    for i, attackers in enumerate(turns + [sum(turns, [])]):
        begin = 10 + 40 * i
        for attacker in attackers:
            world.event(begin, 30, "flood", attacker)
        world.mark("honest", begin=begin, end=begin + 30, bystanders=True, within_ms=1_000, min_percent=99)
        world.mark("unanswered", "refunded", begin=begin, end=begin + 30, bystanders=True, min_percent=90)
    world.mark("honest", begin=10, bystanders=True, within_ms=1_000, min_percent=99)

    def write(folder, write=world.write):
        write(folder)
        marks = json.loads((folder / "marks.json").read_text())
        (folder / "marks.json").write_text(json.dumps({**marks, "refund_ms": 2_000}, indent=1) + "\n")
    world.write = write


generate.main({"flood": (flood, 2_000_000, 210),
               "lone": (lone, 14_400, 40), "crowd": (crowd, 15_000_000, 190), "storm": (storm, 2_000_000, 50), "soak": (soak, 2_000_000, 1800)})
