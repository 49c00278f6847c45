#!/usr/bin/env python3
"""The same check as run.py, on any network, at peak load, and with more kinds of fault. It must run as root. See README.md."""

import argparse
import asyncio
import collections
import csv
import gc
import json
import multiprocessing
import os
import pathlib
import random
import selectors
import shutil
import subprocess
import sys
import tempfile
import time

sys.dont_write_bytecode = True
import cheat
import crowd
import faults
import machine
import run
import slices
import storm
from network import now

LAST_FAULT = 35  # Seconds before the load ends, so that there is still load for the blackout that follows.


def read_rows(network, args):
    """By sender's ledger: (time, sender, receiver, amount, max_cost)."""
    if args.payments:
        rows = [(1000 * int(r["start_ms"]), r["sender"], r["receiver"], int(r["amount"]), int(r["max_cost"])) for r in csv.DictReader(args.payments.open())]
    else:
        rng, accounts = random.Random(args.seed), [f"{l['id']}:{i}" for l in network["ledgers"] for i in range(l["customers"])]
        rows = [(at, *rng.sample(accounts, 2), amount := rng.randint(1, 3000), 2 * amount + 100) for at in range(0, 120_000_000, 5000)]
    by_ledger = collections.defaultdict(list)
    for row in rows:
        by_ledger[row[1].split(":")[0]].append(row)
    return by_ledger


async def conduct(net, lanes, pipes, cheats, record):
    async def meet(text, value=lambda: None):
        """Waits for every crowd to finish a step, and starts them on the next."""
        for pipe in pipes:
            await asyncio.to_thread(pipe.recv)
        value = value()
        for pipe in pipes:
            pipe.send(value)
        say(text)
        return value

    def say(text):
        print(f"{(now() - record['start']) / 1e6:4.0f} s  {text}", flush=True)

    background = [asyncio.create_task(net.supervise()), asyncio.create_task(net.sound())]
    assert await faults.recover(net, net.nodes), "the network did not start"
    for _ in range(100):  # The forgers need to know the committees.
        if any([await faults.seats(n) for n in net.select("notary")]):
            break
        await asyncio.sleep(0.2)
    await meet(f"{len(net.nodes)} nodes are up")
    record["zero"] = await meet("load, and soon faults", now)
    await asyncio.sleep(6)
    await storm.run(net, lanes, record["seed"], record["zero"] + (record["seconds"] - LAST_FAULT) * 1e6)
    say(f"blackout, {(now() - record['zero']) / 1e6:.0f} s into {record['seconds']:.0f} s of load")
    for process in cheats:  # They never come back.
        assert process.is_alive(), "a fault of ours"
        process.kill()
    await storm.blackout(net, record["seed"])
    await faults.recover(net, net.nodes)
    say("healed")
    await meet("probing, and letting everything settle")
    for pipe in pipes:
        await asyncio.to_thread(pipe.poll, None)
    await run.until_still(net.select("ledger"))
    await meet("reading accounts, and every replica")
    await meet("checking")
    for task in (task for task in background if task.done()):
        task.result()  # A fault of ours must not pass for a quiet run.
    record["losses_logged"] = net.losses_logged()
    record["alarms"], record["garbled"] = await net.alarms(), cheat.garbled(net)


class Drowsy(selectors.DefaultSelector):
    """Lets messages gather whenever it has nothing to do, since waking for each would cost more CPU than the rest of our work."""

    def select(self, timeout=None):
        if timeout != 0:
            time.sleep(0.02)
        return super().select(timeout and max(timeout - 0.02, 0))


def fork(work, *args):
    process = multiprocessing.get_context("fork").Process(target=lambda: asyncio.SelectorEventLoop(Drowsy()).run_until_complete(work(*args)), daemon=True)
    process.start()
    return process


def play(args):
    network = json.loads(args.network.read_text())
    rows = read_rows(network, args)
    count = sum(map(len, rows.values()))
    record = dict(seed=args.seed, start=now(), network=network, skew=1000 * network["bounds"]["skew_ms"], faults=[], crashes=[], stuck=[],
                  rows=count, seconds=max(own[-1][0] for own in rows.values()) / 1e6, slices=count // 8000 + 1,
                  doctored=min((id for id in rows if len(rows[id]) >= count / len(rows)), key=lambda id: len(rows[id])))
    busiest = [account for account, _ in collections.Counter(row[2] for own in rows.values() for row in own).most_common()]
    record["automatic"] = [account for l in network["ledgers"] for account in [a for a in busiest if a.startswith(l["id"] + ":")][1:16:2]]
    net, pipes = machine.Machine(args.network, args.out, record), []
    cheats = [fork(cheat.main, net, node) for node in cheat.choose(net)]
    lanes = storm.plan(net, args.seed)
    for id in (l["id"] for l in network["ledgers"]):
        near, far = multiprocessing.Pipe()
        fork(crowd.main, net, id, rows[id], far, args)
        far.close()
        pipes.append(near)
    try:
        asyncio.run(conduct(net, lanes, pipes, cheats, record))
    finally:
        net.stop()
        (args.out / "run.json").write_text(json.dumps(record))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("network", type=pathlib.Path, nargs="?", default=machine.HERE / "network.json")
    parser.add_argument("payments", type=pathlib.Path, nargs="?", help="a payments.csv, for who pays whom how much, and when; else 200 a second at random")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--least", type=float, default=0, help="fail unless this many million payments an hour are paid, faults and all")
    parser.add_argument("--traitors", action="store_true", help="forge with a whole quorum's keys, so that the run must fail")
    parser.add_argument("--relay", help="the binary that an earlier run left in its folder; built from this tree if absent")
    parser.add_argument("--out", type=pathlib.Path, help="a new folder for the record, logs and disks; a temporary one is kept only on failure")
    parser.add_argument("--judge", type=pathlib.Path, help="check the record in this folder again, and run nothing")
    args = parser.parse_args()
    gc.disable()  # The record only grows, and collecting it would stall the customers.
    if os.getpid() == 1 and args.out:  # We are the copy below. Every node, mount and filter ends with us.
        return play(args)

    began, out = now(), (args.judge or args.out or pathlib.Path(tempfile.mkdtemp(prefix=f"relay-peak-{args.seed}-"))).resolve()
    if not args.judge:
        out.mkdir(parents=True, exist_ok=True)
        shutil.copy(args.relay, out / "relay") if args.relay else machine.build(out)
        subprocess.run(["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc", sys.executable, *sys.argv, "--out", out], check=True)
    passed = slices.judge(out, args.least)
    print(f"took:     {(now() - began) / 1e6:.0f} s, and left {machine.sh('du', '-sh', out).split()[0]} on disk")
    if passed and not (args.out or args.judge):
        shutil.rmtree(out)
    print("passed" if passed else f"FAILED; the record is in {out}")
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
