"""The faults of a run at peak load: those of faults.py that need no proxy, and those that the machine adds."""

import asyncio
import contextlib
import random
import signal

import faults
from machine import NODE, ROLE, ROLES
from network import now

CUTS = ["cut", "mute", "partial"]
KINDS = ["kill", "pause", "skew", *CUTS, *faults.DISK]
BACKOFF = 6.4  # Seconds. After a cut of up to twice this, TCP may take this long to try again.


def size(n):
    return sum(p.stat().st_size for p in (n.disk / "data").rglob("*") if p.is_file())


async def cut_power(net, n):
    """Returns how many bytes shorter its files are for it."""
    before = size(n)
    net.unplug(n)
    await asyncio.to_thread(net.plug_in, n)
    return before - size(n)


async def fail_disks(net, nodes, fault):
    """A disk fails under each node, which has 5 s to stop."""
    processes = [n.process for n in nodes]
    for n in nodes:
        n.process, n.kept_down = None, n.kept_down + 1
        net.unplug(n)
    await asyncio.sleep(5)
    fault["ran_on"] = [n.name for n, p in zip(nodes, processes) if p and p.poll() is None and n.role == "ledger" and not fault["severe"]]
    for n, process in zip(nodes, processes):
        n.process = process
        n.kill()
        await asyncio.to_thread(net.plug_in, n)
        n.kept_down -= 1


async def inject(net, nodes, do, seconds, severe, rng, start=None):
    if do in ("kill", "pause", *faults.DISK):
        return await faults.inject(net, nodes, do, seconds, severe, rng)
    fault = dict(do=do, nodes=[n.name for n in nodes], severe=severe, start=start or now(), end=2**62)
    net.record["faults"].append(fault)
    with contextlib.ExitStack() as undo:
        if do in CUTS:
            fault["peers"] = list(ROLES)
            if do == "partial":  # For long enough to show a ledger that only waits for it to end.
                seconds, fault["peers"] = 10, rng.sample([role for role in ROLES if role != nodes[0].role], rng.choice([1, 1, 2, 3]))
            ways = [((n.number, NODE), (ROLES[role], ROLE)) for n in nodes for role in fault["peers"]]
            undo.enter_context(net.dropping(ways + [way[::-1] for way in ways if do != "mute"]))
        elif do == "skew":
            seconds, fault["by"] = 9, rng.choice([-20, -3, 3, 20]) * 1_000_000
            for n in nodes:
                undo.enter_context(net.stepped(n, fault["by"]))
        elif do == "disk fails":
            seconds = 0
            await fail_disks(net, nodes, fault)
        else:
            for n in nodes:
                undo.enter_context(n.dead())
            fault["bytes_lost"] = sum(await asyncio.gather(*(cut_power(net, n) for n in nodes if n.frail)))
        await asyncio.sleep(seconds)
    fault["undone"] = now()
    await asyncio.sleep(0.3 + min(seconds, BACKOFF) * (do in CUTS))
    recovered = await faults.recover(net, nodes)
    fault["end"] = now()
    return recovered


async def within_bounds(net, nodes, do, seconds, severe, rng):
    """Of a ledger's or a committee's clocks, only a minority is ever far out. Power, though, often fails for all."""
    if do == "skew" and severe:
        nodes, severe = nodes[:1], False
    elif do == "power" and nodes[0].role in ("ledger", "notary") and rng.random() < 0.4:
        nodes, severe = net.select(nodes[0].role, nodes[0].ledger), True
    return await inject(net, nodes, do, seconds, severe, rng)


def plan(net, seed):
    """Returns the lanes, each with its groups and its kinds of fault, and makes the disks that can lose power."""
    ids = [w.ledger for w in net.select("wallet")]
    random.Random(f"{seed} lanes").shuffle(ids)
    frail, ledgers = ids[:4], [(g, len(g) // 2) for g in (net.select("ledger", id) for id in ids)]
    wallets, connectors = [net.select("wallet", id)[0] for id in ids], net.select("connector")
    for n in net.nodes:
        if n.role == "notary" or n.ledger in frail:
            net.make_frail(n)
    f, power, rest = min(t["f"] for t in net.record["network"]["trust"].values()), ["power", "power", "disk fails"], len(ids) // 8 + 1
    lanes = [(ledgers[i:4:2], KINDS + power) for i in range(2)] + [(ledgers[4 + i::rest], KINDS + ["partial"] * 2) for i in range(rest)]
    lanes += [([(net.select("notary"), f)], KINDS + power), ([(wallets[:4], 1)], KINDS + ["power"])]
    lanes += [([(wallets[i:i + 12], 1)], KINDS) for i in range(4, len(wallets) - 1, 12)]
    lanes += [([(connectors[i:i + 20], 2) for i in range(at, min(at + 100, len(connectors) - 2), 20)], KINDS) for at in range(0, len(connectors), 100)]
    return [lane for lane in lanes if lane[0]]


async def run(net, lanes, seed, until):
    await asyncio.gather(*(faults.lane(net, groups, until, random.Random(f"{seed} lane {i}"), menu, within_bounds) for i, (groups, menu) in enumerate(lanes)))
    for crash in (c for c in net.record["crashes"] if c["rotten"]):
        # Hidden damage stopped one member while another was away. Together they may have been a majority.
        node = next(n for n in net.nodes if n.name == crash["node"])
        peers = {n.name for n in net.select(node.role, node.ledger) if n is not node and n.role in ("ledger", "notary")}
        for f in net.record["faults"]:
            f["severe"] |= f["start"] - 2_000_000 < crash["at"] < f["end"] and bool(peers.intersection(f["nodes"]))


async def blackout(net, seed):
    """Everything loses power at one instant. Each group is a fault of its own, so that one slow to recover excuses no other."""
    start, rng = now(), random.Random(f"{seed} blackout")
    for process in (n.process for n in net.nodes if n.process):
        process.send_signal(signal.SIGSTOP)
    groups = [net.select("notary")] + [net.select("ledger", w.ledger) for w in net.select("wallet")]
    groups += [[n] for n in net.nodes if n.role in ("connector", "wallet")]
    await asyncio.gather(*(inject(net, nodes, "blackout", 2, True, rng, start) for nodes in groups))
