"""For run.py --standbys: every wallet and connector has two nodes, and faults fall on the active one."""

import asyncio
import datetime
import re

import faults
from network import http, now

SECOND = 1_000_000
TAKEOVER = 2 * SECOND


async def active(first):
    """Those of a pair that say that they serve."""
    both = [first, first.partner]
    statuses = await asyncio.gather(*(n.status() for n in both))
    return [n for n, s in zip(both, statuses) if s.get("ready") and not s.get("standing_by")]


async def balance(first, api):
    """Is the customers' load balancer, for one of a wallet's nodes."""
    while True:
        if (await http(api, "", "GET", "/readyz", timeout=2))[0] == 200:
            first.api = api
        await asyncio.sleep(0.1)


async def relieved(net, first, victim, do):
    """Waits for a victim's partner to serve. Only until then does the fault excuse anything."""
    fault = dict(do="kill", nodes=[first.name], severe=False, start=now(), end=2**62, takeover=do)
    net.record["faults"].append(fault)
    try:
        while not (s := await victim.partner.status()).get("ready") or s.get("standing_by"):
            await asyncio.sleep(0.05)
    finally:
        fault["end"] = now()


async def inject(net, firsts, do, seconds, severe, rng):
    victims = [(await active(n) or [n])[0] for n in firsts]
    if do == "hidden":  # In its place, partners are cut off from each other in one direction, which excuses nothing.
        with net.cut(held=[(n.name, n.partner.name)[::rng.choice([1, -1])] for n in victims]):
            await asyncio.sleep(seconds)
        return True
    do = "empty" if do == "old" else do
    waits = [asyncio.create_task(relieved(net, first, victim, do)) for first, victim in zip(firsts, victims)]
    recovered = await faults.inject(net, victims, do, max(seconds, 3), severe, rng, excuses=False)
    for wait in waits:
        wait.cancel()
    return recovered


async def finish(net):
    """Notes who is active at rest. A takeover counts as a restart only if the pair, one of its ledgers or the machine had a fault just before."""
    injected = net.record | dict(faults=list(net.record["faults"]))
    net.record["active"] = {n.name: [a.name for a in await active(n)] for n in net.select("wallet") + net.select("connector")}
    for n in (n for n in net.nodes if n.partner):
        for stamp in re.findall(r'time=(\S+) level=INFO msg="taking over"', (n.folder / "log").read_text()):
            at = int(datetime.datetime.fromisoformat(stamp).timestamp() * SECOND)
            restart = dict(do="kill", nodes=[n.member], severe=False, start=at, end=at + SECOND // 2)
            if troubled(injected, restart, {n.member}):
                net.record["faults"].append(restart)


def troubled(record, takeover, also=frozenset()):
    """Whether the machine was slow, or one of the pair's ledgers or of some other nodes had a fault, during a takeover or just before."""
    needs = {c["id"]: c["accounts"] for c in record["network"]["connectors"]} | {l["id"] + "/wallet": [l["id"]] for l in record["network"]["ledgers"]}
    nodes = also | {m["name"] for m in record["directory"]["members"] if m["role"] == "ledger" and m["ledger"] in needs[takeover["nodes"][0]]}
    return any(f["start"] < takeover["end"] and f["end"] > takeover["start"] - TAKEOVER and (f["do"] == "slow" or nodes & set(f["nodes"])) for f in record["faults"])


def judge(record):
    """Prints how long takeovers took while all else that they need was sound, and returns whether P97 held."""
    timed = sorted((t["end"] - t["start"], t["takeover"], t["nodes"][0]) for t in record["faults"] if "takeover" in t and not troubled(record, t))
    print("takeovers:", ", ".join(f"{do} {took // 1000} ms" for took, do, _ in timed))
    breaches = [t for t in timed if t[0] > TAKEOVER] + [pair for pair in record["active"].items() if len(pair[1]) != 1]
    for breach in breaches:
        print("BREACH of P97:", breach)
    return not breaches
