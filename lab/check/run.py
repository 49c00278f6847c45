#!/usr/bin/env python3
"""Runs a network under load and faults, and checks the record against every promise. See README.md."""

import argparse
import asyncio
import collections
import contextlib
import gc
import itertools
import json
import multiprocessing
import pathlib
import random
import shutil
import signal
import subprocess
import sys
import tempfile

sys.dont_write_bytecode = True
import cheat
import doctor
import faults
import members
import promises
import standbys
import wire
from customers import Customers
from network import BROKEN, HERE, Network, now
from record import Index


def steal(escrow, acceptance, rng):
    """A request to claim an escrow with another payment's signature, or to hand it back."""
    return rng.choice([dict(claim=dict(escrow=escrow["id"], signature=acceptance["signature"])), dict(hand_back=dict(escrow=escrow["id"]))])


async def committees(net):
    """The private keys of each committee's members, in order of identity."""
    keys = {n.name: wire.private_key(n.folder / "key") for n in net.select("notary")}
    identities = {m["name"]: m["identity"] for m in net.record["directory"]["members"]}
    return {s["committee"]: [keys[name] for name in sorted(s["members"], key=identities.get)] for n in net.select("notary") for s in await faults.seats(n)}


def deliver(escrow, acceptance, signers, fast, rng):
    """A request that delivers one verdict: execute with this acceptance, or abort if there is none."""
    terms, execute, number = escrow["terms"], bool(acceptance), 1 + rng.getrandbits(30)
    seal = dict(committee=terms["committee"]) | (dict(fast=True, epoch=f"{number:064x}") if fast else dict(height=number))
    digest = wire.statement(seal, wire.raw(wire.verdict(terms, execute)))
    votes = [dict(member=i, signature=wire.sign(key, digest)) for i, key in enumerate(signers)]
    return dict(verdicts=dict(seal=seal | dict(votes=votes), leaves=[dict(payment=wire.payment_id(terms), execute=execute, acceptance=acceptance)]))


def usurp(seats, trick):
    """Adds to a cheat: the whole committee certifies execute, with another payment's signature."""
    def cheats(escrow, acceptance, rng):
        members = seats.get(escrow["terms"]["committee"])
        if members and not wire.accepted(escrow["terms"], acceptance):
            yield deliver(escrow, acceptance, members, rng.randrange(2), rng)
        yield trick(escrow, acceptance, rng)
    return cheats


async def watch(replica, context, shown, cursors, rng, cheats, often=0.02):
    """Notes what a ledger shows as committed. Now and then it tries to settle an escrow that is not its own."""
    ledger, acceptance = replica.ledger, dict(signature="11" * 64)
    while True:
        with contextlib.suppress(*BROKEN):
            async with wire.Link(replica.address, context) as link:
                async for escrows in link.watch(lambda: cursors[ledger], window=replica.name[-1] != "1"):
                    for e in escrows:
                        cursors[ledger], acceptance = max(cursors[ledger], e["cursor"]), e["acceptance"] or acceptance
                        shown.append(e | dict(ledger=ledger, got=now(), proof=None))
                        if e["state"] == "prepared" and rng.random() < often:
                            for request in cheats(e, acceptance, rng):
                                link.send(request=dict(tag=1, body=request))
        await asyncio.sleep(0.2)


async def export(net, replica, context):
    for _ in range(3):
        began = now()
        try:
            async with asyncio.timeout(20), wire.Link(replica.address, context) as link:
                return await link.export()
        except BROKEN as error:
            print(f"reading {replica.name}: {error!r}", flush=True)
            await asyncio.sleep(1)
            if any(c["node"] == replica.name and c["at"] > began for c in net.record["crashes"]):
                await faults.recover(net, [replica])  # Reading may uncover damage. The crash is judged like any other.


async def until_still(replicas):
    """Waits, for longer than any escrow may be held, until none is and each ledger's replicas are level."""
    before = None
    for _ in range(50):
        states = [(await r.status()).get("ledger", {}) for r in replicas]
        cursors = {(s.get("id"), s.get("cursor"), s.get("held")) for s in states}
        if cursors == before and len(cursors) == len({r.ledger for r in replicas}) and all(s.get("held") == 0 for s in states):
            return
        before = cursors
        await asyncio.sleep(1.5)


async def repeat_old_orders(net, customers, replicas):
    """Every replica must have a whole archive that verifies, though some lost their disks. The repeats are judged like any others."""
    identities = {m["name"]: m["identity"] for m in net.record["directory"]["members"]}
    for r in replicas:
        for _ in range(60):
            state = (await r.status()).get("ledger", {})
            if whole := state.get("archived") and not state.get("archive_lacks"):
                break
            await asyncio.sleep(1)
        assert whole, f"{r.name} has no whole archive: {state}"
        verify = await asyncio.create_subprocess_exec(net.binary, "archive", "verify", r.folder / "data" / "archive", "--trust", identities[r.name],
                                                      "--through", str(state["archived"]), stdout=subprocess.DEVNULL)
        assert await verify.wait() == 0, f"the archive of {r.name} does not verify"
    ended = [order["versions"][0] for key, order in net.record["orders"].items() if key in customers.ended]
    for orders in zip(*[iter(ended[::10])] * 10):
        await asyncio.gather(*map(customers.pay, orders))


async def play(net, record, cheats, args):
    def say(text):
        print(f"{(now() - record['start']) / 1e6:4.0f} s  {text}", flush=True)

    replicas, customers, cursors = net.select("ledger"), Customers(net, record, args.seed), collections.Counter()
    operators = {id: wire.tls_context(net.folder / "nodes" / f"{id}.operator") for id in customers.wallets}
    supervisor, background = asyncio.create_task(net.supervise()), [asyncio.create_task(net.sound())]
    assert await faults.recover(net, net.nodes), "the network did not start"
    seats = {}
    background += [asyncio.create_task(watch(r, operators[r.ledger], record["shown"], cursors, random.Random(args.seed), usurp(seats, steal))) for r in replicas]
    if record.get("standbys"):
        background += [asyncio.create_task(standbys.balance(w, n.api)) for w in net.select("wallet") for n in (w, w.partner)]
        for w in net.select("wallet"):
            while not await standbys.active(w):
                await asyncio.sleep(0.1)
        await asyncio.sleep(1)
    background += await customers.start()

    say(f"{len(net.nodes)} nodes are up: load and faults")
    loads = [asyncio.create_task(work) for work in (customers.load(args.rate), customers.limit_locks(), customers.flood(args.flood))]
    await asyncio.sleep(4)
    seats |= await committees(net)
    await faults.run(net, args.seed, args.seconds, *[standbys.inject] * bool(record.get("standbys")), on_changing="changes" in record and members.inject)
    for process in cheats:  # They never come back.
        assert process.is_alive(), "a fault of ours"
        process.kill()
    await faults.recover(net, net.nodes)
    for load in loads:
        load.result() if load.done() else load.cancel()
    say("healed: probing, and letting everything settle")
    await asyncio.gather(*(customers.probe(f"{a}:9", f"{b}:8", mode) for a, b in itertools.product(customers.wallets, repeat=2)
                           for mode in promises.possible_modes(record["network"], a, b)))
    while customers.tasks:
        await asyncio.gather(*customers.tasks)
        await asyncio.sleep(0.2)
    await until_still(replicas)

    if record.get("horizon"):
        say("repeating orders from beyond the horizon")
        await repeat_old_orders(net, customers, replicas)
    say("reading every account and replica")
    for accounts in zip(*[iter(customers.accounts)] * 5):
        await asyncio.gather(*map(customers.read_books, accounts))
    for task in background:  # Before exporting, since a replica keeps only one link from each key.
        if task.done():
            task.result()  # A fault of ours must not pass for a quiet run.
        task.cancel()
    await until_still(replicas)  # A customer's last choice may still be on its way to some of them.
    for r in replicas:
        record["replicas"][r.name] = await export(net, r, operators[r.ledger])
    if supervisor.done():
        supervisor.result()
    if record.get("standbys"):
        await standbys.finish(net)
    record["losses_logged"], record["locks"] = net.losses_logged(), net.locks()
    record["alarms"], record["garbled"] = await net.alarms(), cheat.garbled(net)


def fork(work, *args):
    process = multiprocessing.get_context("fork").Process(target=lambda: asyncio.run(work(*args)), daemon=True)
    process.start()
    return process


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=90, help="of faults")
    parser.add_argument("--rate", type=float, default=110, help="payments a second")
    parser.add_argument("--flood", type=int, default=0, help="one customer also orders this much dust every 40 s")
    parser.add_argument("--distance", type=int, default=0, help="ms each way between regions; fail unless hops lock in parallel")
    parser.add_argument("--cheat", action="store_true", help="play one connector ourselves, dishonestly")
    parser.add_argument("--tap", action="store_true", help="read the links between wallets and connectors, to see each Lock")
    parser.add_argument("--tickets", action="store_true", help="receivers ask for tickets, and accept by them")
    parser.add_argument("--standbys", action="store_true", help="wallets and connectors have second nodes, which must take over")
    parser.add_argument("--members", action="store_true", help="two ledgers change their voters at each of their faults")
    parser.add_argument("--horizon", type=int, default=0, help="seconds; ledgers then archive, and orders are repeated at the end")
    parser.add_argument("--relay", help="the binary; built from this tree if absent")
    parser.add_argument("--out", type=pathlib.Path, help="a new folder for the record and logs; a temporary one is kept only on failure")
    parser.add_argument("--judge", type=pathlib.Path, help="check the record in this folder again, and run nothing")
    args = parser.parse_args()
    Customers.by_ticket = args.tickets
    gc.disable()  # The record only grows, and collecting it would stall the customers.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))

    out = args.judge or args.out or pathlib.Path(tempfile.mkdtemp(prefix=f"relay-check-{args.seed}-"))
    if args.judge:
        record = json.loads((out / "record.json").read_text())
    else:
        out.mkdir(parents=True, exist_ok=True)
        if not args.relay:
            subprocess.run(["go", "build", "-o", out.resolve() / "relay", "./cmd/relay"], cwd=HERE.parent.parent, check=True)
        record = dict(seed=args.seed, start=now(), network=json.loads((HERE / "network.json").read_text()), orders={}, calls=[],
                      events=[], shown=[], faults=[], crashes=[], stuck=[], books={}, replicas={}, distance=1000 * args.distance, tapped=args.tap)
        record["automatic"] = [f"{l['id']}:{i}" for l in record["network"]["ledgers"] for i in range(28, 36)]
        record["standbys"] = args.standbys
        for firm in record["network"]["ledgers"] + record["network"]["connectors"] if args.standbys else []:
            firm["standby"] = True
        if args.members:
            record["changes"] = []
            members.enlarge(record["network"])
        record |= dict(horizon=args.horizon) if args.horizon else {}
        net = Network(args.relay or out / "relay", out, record)
        try:
            cheats = [fork(cheat.main, net, node, node.address.split(":")[0]) for node in (cheat.choose(net) if args.cheat else [])]
            asyncio.run(play(net, record, cheats, args))
        finally:
            net.stop()
            (out / "record.json").write_text(json.dumps(record))

    index = Index(record)
    found = promises.breaches(index, promises.CHECKS)
    passed = promises.report(record, found, promises.count(index)) & doctor.report([
        told for lies in [doctor.payment_lies, doctor.ledger_lies] + [doctor.parallel_lies] * bool(index.distance) + [doctor.tapped_lies] * index.tapped
        for told in doctor.tell(index, lies)])
    passed &= not record.get("standbys") or standbys.judge(record)
    passed &= "changes" not in record or members.judge(record)
    if passed and not (args.out or args.judge):
        shutil.rmtree(out)
    print(f"seed {record['seed']}:", "passed" if passed else f"FAILED; the record is in {out}")
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
