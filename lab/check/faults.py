"""Faults: one after another in each group of nodes, and in several groups at once."""

import asyncio
import contextlib
import random
import shutil
import subprocess

from network import now

DISK = ["old", "empty", "corrupt"]
KINDS = ["kill", "pause", "hold", "mute", "deaf", "reset", "hidden", *DISK]
PATIENCE = 40  # Seconds for a node to be ready again, once its fault is over.


async def seats(node):
    return (await node.status()).get("notary", {}).get("seats") or []


async def recover(net, nodes):
    """Waits until the nodes are ready, and each notary has caught up in every seat that another knows it to have."""
    async def ready(n):
        if not (await n.status()).get("ready"):
            return False
        if n.role != "notary":
            return True
        known = {s["committee"] for other in net.select("notary") for s in await seats(other) if n.name in s["members"]}
        return known <= {s["committee"] for s in await seats(n) if s["caught_up"]}

    limit = now() + PATIENCE * 1_000_000
    while (nodes := [n for n in nodes if not await ready(n)]) and now() < limit:
        await asyncio.sleep(0.2)
    net.record["stuck"] += [dict(node=n.name, at=now(), status=await n.status()) for n in nodes]
    return not nodes


def spoil(node, do, rng):
    data = node.disk / "data"
    files = sorted(p for p in data.rglob("*") if p.is_file() and p.stat().st_size and ".corrupt" not in str(p))
    files = [p for p in files if not p.is_relative_to(data / "archive")]  # It must verify at the end.
    if do != "corrupt":
        shutil.rmtree(data, ignore_errors=True)
        if do == "old":
            (node.disk / "copy").rename(data)
        node.rotten &= do == "old"
    elif files:
        node.rotten, path, how = True, rng.choice(files), rng.choice(["flip", "zero", "truncate", "delete"])
        content = bytearray(path.read_bytes())
        at = rng.randrange(len(content))
        if how == "flip":
            content[at] ^= 1 << rng.randrange(8)
        else:
            content[at:at + 4096 if how == "zero" else None] = bytes(len(content[at:at + 4096]) if how == "zero" else 0)
        path.unlink()  # `relay init` links one file into every node's folder, and only this node is to suffer.
        if how != "delete":
            path.write_bytes(content)
        return f"{how} {path.relative_to(data)} at {at}"


async def inject(net, nodes, do, seconds, severe, rng, excuses=True):
    def note(do, severe):
        fault = dict(do=do, nodes=[n.name for n in nodes if excuses], severe=severe, start=now(), end=2**62)
        net.record["faults"].append(fault)
        return fault

    if do == "old":
        copying = note("copy", False)
        for n in nodes:
            with n.paused():
                await asyncio.sleep(0.05)
                await asyncio.to_thread(shutil.copytree, n.disk / "data", n.disk / "copy")
        copying["end"] = now()
        await asyncio.sleep(rng.uniform(1, 8))

    fault = note(do, severe)
    out = [(n.name, other.name) for n in nodes for other in net.nodes if other not in nodes]
    back = [way[::-1] for way in out]
    cuts = dict(hold=dict(held=out + back), mute=dict(held=out), deaf=dict(held=back), reset=dict(reset=out + back),
                hidden=dict(barred=back))
    with contextlib.ExitStack() as undo:
        if do in cuts:
            undo.enter_context(net.cut(**cuts[do]))
            for n in nodes if do == "hidden" else ():  # It restarts and dials out, while dials to it are failing.
                n.kill()
        else:
            for n in nodes:
                undo.enter_context(n.paused() if do == "pause" else n.dead())
        if do in DISK:
            fault["damage"] = [await asyncio.to_thread(spoil, n, do, rng) for n in nodes]
            for n in (n for n in nodes if getattr(n, "frail", False)):  # A later power cut must not take back what we wrote.
                await asyncio.to_thread(subprocess.run, ["sync", "-f", n.disk], check=True)
        await asyncio.sleep(seconds)
    await asyncio.sleep(0.3)
    recovered = await recover(net, nodes)
    fault["end"] = now()
    return recovered


async def lane(net, groups, until, rng, menu=KINDS, inject=inject):
    """Each group is its nodes, and how many of them may lose a disk or be away without that excusing anything."""
    kinds = []
    while now() < until:
        kinds = kinds or rng.sample(menu, len(menu))
        (group, spare), do = rng.choice(groups), kinds.pop()
        nodes = rng.sample(group, len(group))
        severe = do not in DISK and rng.random() < 0.15
        count = rng.randint(spare + 1, len(group)) if severe else rng.randint(1, spare)
        if rng.random() < 0.6:  # Leaders and collectors are the likeliest victims.
            first = {s["members"][0] for n in group for s in await seats(n)} if group[0].role == "notary" else {
                n.name for n in group if (await n.status()).get("ledger", {}).get("leading")}
            nodes.sort(key=lambda n: n.name not in first)
        if group[0].role in ("ledger", "notary") and do in DISK and any(n.rotten for n in nodes[count:]):
            nodes.sort(key=lambda n: not n.rotten)  # Hidden damage counts as a lost disk, until it is wiped.
            count = max(count, sum(n.rotten for n in group))
        if not await inject(net, nodes[:count], do, rng.choice([0, 0.5, 1.5, 2.5, 2.5, 5, 9]), severe, rng):
            return  # Another fault here could go beyond what the system assumes.
        await asyncio.sleep(rng.uniform(0, 3))


async def blackout(net, groups, until, rng):
    """Kills everything at once. Each group is a fault of its own, so that one slow to recover excuses no other."""
    await asyncio.sleep((until - now()) / 1e6 * rng.uniform(0.3, 0.7))
    seconds = rng.uniform(0.5, 4)
    await asyncio.gather(*(inject(net, nodes, "blackout", seconds, True, rng) for nodes in groups))


async def run(net, seed, seconds, on_pairs=inject, on_changing=None):
    until = now() + seconds * 1_000_000
    ledgers = [(g, len(g) // 2) for g in (net.select("ledger", w.ledger) for w in net.select("wallet"))]
    lanes = [ledgers[:2], ledgers[2:], [(net.select("notary"), 1)], [(net.select("connector"), 2)], [(net.select("wallet"), 1)]]
    injects = [on_pairs if groups[0][0][0].partner else inject for groups in lanes]
    if on_changing:  # As few as three of these may vote.
        lanes[0], injects[0] = [(g, 1) for g, _ in lanes[0]], on_changing
    everything = [g for g, _ in ledgers] + [net.select("notary")] + [[n, n.partner] if n.partner else [n] for n in net.nodes if n.role in ("connector", "wallet") and n.name == n.member]
    await asyncio.gather(blackout(net, everything, until, random.Random(f"{seed} blackout")),
                         *(lane(net, groups, until, random.Random(f"{seed} lane {i}"), inject=injects[i])
                           for i, groups in enumerate(lanes)))
