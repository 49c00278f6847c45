#!/usr/bin/env python3
"""More workloads on Meridian's network: derive.py GENERATOR NAME FOLDER [the generator's options]"""

import importlib.util
import itertools
import json
import math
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


def flood_seated(world):
    """flood, but everybody trusts only 3f+1 notaries, so wallets cannot leave the committee on which the attackers sit."""
    flood(world)
    trust = world.net.trust["all"]
    trust["notaries"] = trust["notaries"][:3 * trust["f"] + 1]


def settle_apart(world, distance, commit):
    """Spreads a network whose sites are set, funds it, and returns its payments' floors."""
    generate.spread(world, distance, commit)
    world.hold_ms = 3_000
    world.fund()
    world.mark("honest", min_percent=99.9)
    least = generate.floors(world, distance, commit)
    for percent in (50, 99):
        world.notes[f"floor p{percent}, ms"] = least[len(least) * percent // 100]
    return least


def continents(world, mode="atomic"):
    """The network of `world`, without its marks for speed."""
    everyday = generate.everyday
    generate.everyday = lambda world, _: everyday(world, mode)
    generate.far_apart(world)
    generate.everyday = everyday
    world.marks = [mark for mark in world.marks if "within_ms" not in mark]


def faulty_notaries(world, do, **details):
    """Two members of the committee in use, whose places the run's keys decide. Of any two notaries, one is often on none."""
    continents(world)
    world.event(10, None, do, "notaries/leader", "notaries/follower", **details)
    world.mark("honest", begin=20, within_ms=2 * world.notes["floor p99, ms"], min_percent=99)


def world_dead(world):
    """`world`, in which f members of the committee die for good."""
    faulty_notaries(world, "kill", disk="kept")


def world_lying(world):
    """`world`, in which f members of the committee lie, equivocate, censor or keep silent."""
    faulty_notaries(world, "misbehave", how=["lie", "equivocate", "censor", "silent"])


def world_seven(world):
    """`world-lying` with only 3f+1 notaries, so that wallets have no other committee to move to."""
    world_lying(world)
    del world.net.notaries[7:], world.net.trust["all"]["notaries"][7:]


def world_universal(world):
    """The payments of `world`, in universal mode."""
    continents(world, "universal")


def world_random(world):
    """Meridian on a globe of three to seven sites, with books of 0 to 500 ms. The seed picks them all."""
    generate.everyday(world, "atomic")
    net, rng = world.net, world.rng
    sites = {f"s{i}": (rng.uniform(-1, 1), rng.uniform(0, 2 * math.pi)) for i in range(rng.randint(3, 7))}

    def apart(a, b):
        cosine = math.sin(a[0]) * math.sin(b[0]) + math.cos(a[0]) * math.cos(b[0]) * math.cos(a[1] - b[1])
        return 5 + round(140 * math.acos(cosine) / math.pi)

    names, regions = list(sites), len(generate.REGIONS)
    for i, ledger in enumerate(net.ledgers.values()):  # Most of a region's ledgers share a site, and every site has one.
        home = names[i // len(generate.BOOKS) % regions % len(names)]
        ledger["site"] = names[i // 5] if i % 5 == 4 and i // 5 < len(names) else home
    for notary in net.notaries:
        notary["site"] = rng.choice(names)
    distance = {(a, b): apart(sites[a], sites[b]) for a, b in itertools.combinations(names, 2)}
    commit = {ledger: rng.choice([1, 5, 20, 20, 60, 60, 200, 500]) for ledger in net.ledgers}
    generate.distance_marks(world, settle_apart(world, distance, commit))


def world_books(world):
    """Meridian in one machine room, with hubs that take 300 ms to commit and other books that take 20."""
    generate.everyday(world, "atomic")
    for node in [*world.net.ledgers.values(), *world.net.notaries]:
        node["site"] = "room"
    world.net.notaries[-1]["site"] = "annexe"  # The generator wants a distance.
    hubs = world.busiest_ledgers()[:4]
    commit = {ledger: 300 if ledger in hubs else 20 for ledger in world.net.ledgers}
    generate.distance_marks(world, settle_apart(world, {("room", "annexe"): 1}, commit))


def siege(world, count, deadlines_ms):
    """From 20 s on, new accounts try to keep eight times the thinnest link of each of the busiest corridors locked."""
    corridors, net, rng = generate.meridian_network(world, "atomic"), world.net, world.rng
    world.traffic(corridors, world.starts(1), "atomic", act=lambda: ("unasked", 0))
    for start in world.starts(0.02):
        source, dest = corridors.draw(rng)
        world.pay(start, world.customer(source, 0.8), world.outsider(dest, rng.randrange(400)), world.cents(),
                  "atomic", "slow", ("accept", rng.randint(5_000, 20_000)), 60_000)
    unasked = [p for p in world.payments if p.action == "unasked"]
    for p in unasked:
        p.action = "accept"  # The generator funds only the actions that it knows.
    world.fund(headroom=2)
    busiest = [pair for pair, _ in Counter((p.sender[0], p.receiver[0]) for p in unasked).most_common(count)]

    def links(source, dest):
        path = net.route(source, dest, net.amount(dest, 4_000), "atomic").ledgers
        return list(zip(path, path[1:]))

    # The hostile wallet is the one whose payments from those senders' wallets cross most of the same links.
    def ways(wallet):
        return [pair for pair in busiest[:4] if net.hops(pair[0], wallet, "atomic")]
    hostile = max((l for l in net.ledgers if not any(l in pair for pair in busiest)),
                  key=lambda l: sum(len(set(links(pair[0], l)) & set(links(*pair))) for pair in ways(l)))
    world.event(20, None, "misbehave", f"{hostile}/wallet", how=["stall"])

    def stranger(ledger):
        net.ledgers[ledger]["customers"] += 1
        return ledger, net.ledgers[ledger]["customers"] - 1

    def besiege(source, dest, deadline_ms, label, size=1):
        thinnest = min(sum(net.connectors[o.connector]["accounts"][b] for o in net.offers[a, b]) * 100 // net.units[b]
                       for a, b in links(source, dest))
        begin, end, mean_cents = world.at(20), world.seconds * 1000, 4_000 * math.exp(0.5)
        size *= max(1, 2_000_000 / world.rate)  # A smaller machine gets fewer orders, for as much money.
        for _ in range(round(8 * thinnest / (size * mean_cents) * (end - begin) / deadline_ms)):
            world.pay(rng.randrange(begin, end), stranger(source), stranger(dest), round(size * world.cents()), "atomic", label,
                      ("never", 0), deadline_ms, hostile=True)

    for deadline_ms in deadlines_ms:
        for pair in busiest:
            besiege(*pair, deadline_ms, "griefer")
    for source in sorted({source for source, _ in ways(hostile)}):
        besiege(source, hostile, deadlines_ms[0], "griefer-wallet", size=4)
    for p in world.payments:
        if p.receiver[0] == hostile and not p.hostile:
            p.label = "betrayed"
        elif p.label == "honest" and (p.sender[0], p.receiver[0]) in busiest:
            p.label = "besieged"
    for label in ("besieged", "honest"):
        world.mark(label, begin=20, min_percent=99)
        world.mark(label, begin=20, within_ms=1_000, min_percent=95)
    world.mark("slow", end=20, min_percent=95)  # Keeping everything for prompt payments is no defence.
    world.notes["besieged corridors; hostile wallet"] = busiest, hostile

    def write(folder, write=world.write):
        for p in unasked:
            p.action = "unasked"
        write(folder)
    world.write = write


def fresh(world):
    """A griefer with endless new accounts besieges four corridors, and a wallet that claims standing consent stalls."""
    siege(world, 4, [10_000])


def fresh_wide(world):
    """The same on twelve corridors, with both brief and long deadlines."""
    siege(world, 12, [15_000, 60_000])


def rush(world):
    """The peak hour, while a payroll that its receivers take a second to accept wants twice what a corridor can hold at once."""
    corridors, net, rng = generate.everyday(world, "atomic"), world.net, world.rng
    world.fund()
    source, dest = corridors.pairs[0]
    path = net.route(source, dest, net.amount(dest, 4_000), "atomic").ledgers
    thinnest = min(sum(net.connectors[o.connector]["accounts"][b] for o in net.offers[a, b]) * 100 // net.units[b]
                   for a, b in zip(path, path[1:]))
    for i in range(200):  # A corridor may hold about a third of a link.
        world.pay(world.at(10) + rng.randrange(200), world.outsider(source, 0), world.outsider(dest, i), thinnest * 2 // 3 // 200,
                  "atomic", "payroll", ("accept", 1_000), 15_000, hostile=True)
    world.mark("payroll", min_percent=99)
    world.mark("honest", min_percent=99.9)
    world.mark("honest", begin=5, within_ms=1_000, min_percent=95)


generate.main({"flood": (flood, 2_000_000, 210), "flood-seated": (flood_seated, 2_000_000, 210),
               "world-dead": (world_dead, 2_000_000, 300), "world-lying": (world_lying, 2_000_000, 300),
               "world-seven": (world_seven, 2_000_000, 300), "world-universal": (world_universal, 2_000_000, 300),
               "world-random": (world_random, 2_000_000, 300), "world-books": (world_books, 2_000_000, 300),
               "fresh": (fresh, 2_000_000, 50), "fresh-wide": (fresh_wide, 2_000_000, 50), "rush": (rush, 2_000_000, 30),
               "lone": (lone, 14_400, 40), "crowd": (crowd, 15_000_000, 190), "storm": (storm, 2_000_000, 50), "soak": (soak, 2_000_000, 1800)})
