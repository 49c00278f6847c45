#!/usr/bin/env python3
"""operate.py's network and checks on machine.py's machine, under the faults of trials.py. It takes operate.py's options, and needs root.

Customers also order with no deadline, pay with `relay pay`, and keep a pulse of payments within each ledger, by which a failover is timed.
`--only` takes kinds of fault, each perhaps for one role. `aim` takes the place of all others, and with `--rate 0` its connectors are idle.

    sudo lab/check/ordeal.py --seed 1 --only hung full:notary
    sudo lab/check/ordeal.py --seed 1 --only aim --rate 0
    sudo lab/check/ordeal.py --seed 1 --only aim who=standby out=apart into=none --rate 0     # Leaves less to chance: see trials.aim.
"""

import asyncio
import itertools
import json
import os
import pathlib
import random
import re
import subprocess
import sys
import tempfile

sys.dont_write_bytecode = True
import customers
import machine
import operate
import promises
import run
import trials
import wire
from customers import stamp
from machine import sh
from network import now
from record import SECOND

DEFAULT_DEADLINE = 30 * SECOND


class Site(machine.Machine, operate.Firms):
    def __init__(self, binary, out, record):
        record.update(skew=1000 * record["network"]["bounds"]["skew_ms"], operated=[], squeezed=False, disks=[], readied=[], typed=[], verified=[])
        (out / "network.json").write_text(json.dumps(record["network"]))
        (out / "relay").symlink_to(pathlib.Path(binary).resolve())
        super().__init__(out / "network.json", out, record)
        self.equip("127.0.0.1:9022")
        self.clock = out / "clock"  # That of the commands.
        self.clock.write_bytes(bytes(8))
        os.environ["CHECK_CLOCK"] = str(self.clock)
        for i, n in enumerate(self.standbys):
            n.number, n.skew, config = trials.STANDBY + i, 0, n.folder / "node.toml"
            (n.folder / "clock").write_bytes(bytes(8))
            config.write_text(config.read_text().partition("[addresses]")[0])
            n.dial({other.name: machine.dialled(n.number, other.number, other.address) for other in self.nodes})
        self.mounted = list(self.nodes)  # One that is expelled leaves self.nodes, and keeps its disk.
        for n in self.mounted:  # Each has a file system that can fill.
            n.disk = n.folder / "disk"
            n.disk.mkdir()
            sh("mount", "-t", "tmpfs", "-o", f"size={trials.DISK_SIZE}", "disk", n.disk)
            sh("mv", n.folder / "data", n.disk)
            self.configure(n, "data = 'data'", "data = 'disk/data'")

    def stop(self):
        super().stop()
        for n in self.mounted:  # Or the run's folder cannot be deleted.
            sh("umount", "--lazy", n.disk)


class Customers(customers.Customers):
    def __init__(self, net, record, seed):
        super().__init__(net, record, seed)
        self.net, net.customers, self.offers = net, self, {}

    async def receiver(self, offer):
        self.offers[offer["memo"]] = offer["id"]
        await super().receiver(offer)

    async def load(self, rate):
        pulses = [self.every(0.4, self.pulse, id) for id in self.wallets]
        others = [super().load(rate), super().limit_locks(), self.every(0.2, self.undated), self.every(0.7, self.typed)] if rate else []
        await asyncio.gather(*pulses, *others)

    async def limit_locks(self):
        """`load` does this, unless the connectors are to be idle."""

    async def every(self, seconds, work, *args):
        rng = random.Random(f"{self.seed} {work.__name__}")
        for i in itertools.count():
            await asyncio.sleep(seconds)
            self.spawn(work("-".join([work.__name__, *args, str(i)]), random.Random(rng.random()), *args))

    async def pulse(self, key, rng, ledger):
        await self.pay(self.order(key, f"{ledger}:10", f"{ledger}:11", 1, "universal", 15), tries=1)

    def order_with_no_deadline(self, key, rng):
        order = self.order(key, *rng.sample(self.accounts[4:], 2), 10, rng.choice(["auto", "universal"]), 0, rng.choice(["accept"] * 4 + ["decline"]))
        self.record["orders"][key]["placed"] = now()
        del order["deadline"]
        return order

    async def undated(self, key, rng):
        await self.pay(self.order_with_no_deadline(key, rng))

    async def typed(self, key, rng):
        """A person whose command is cut short at random, and who repeats it under its key until it has an outcome."""
        order, receipt = self.order_with_no_deadline(key, rng), self.net.folder / f"{key}.json"
        for _ in range(8):
            sent = now()
            status, said = await self.net.relay("pay", order["sender"], order["receiver"], "0.10", "--max-cost", "1.20", "--mode", order["mode"], "--key", key,
                                                "--memo", key, "--deadline", "8s", "--timeout", rng.choice(["5ms", "20ms", "60ms", "1s", "12s"]),
                                                "--receipt", receipt, "--json", "--net", self.net.folder, must=False)
            self.record["typed"].append(dict(key=key, sent=sent, status=status, said=json.JSONDecoder().raw_decode(said or "{}")[0]))
            if not status or self.record["typed"][-1]["said"].get("state") in customers.FINAL:
                break
            await asyncio.sleep(rng.choice([0, 1]))
        if not status:
            await self.verify(receipt, edited=rng.random() < 0.5)

    async def verify(self, path, edited):
        if edited:
            path.write_text(re.sub(r'("amount": *)10\b', r"\g<1>11", path.read_text()))
        status, said = await self.net.relay("verify", path, "--json", "--net", self.net.folder, must=False)
        self.record["verified"].append(dict(key=path.stem, edited=edited, status=status, said=said[:300]))


def claims_survive_aimed_faults(r):
    """Each aimed fault stays within the published bounds, so nothing is excused."""
    for key, aim in ((key, order["aim"]) for key, order in r.orders.items() if "aim" in order):
        for first in (e for e in r.attempts[key] if e["state"] == "refunded"):
            if r.last.get(first["payment"], first)["state"] == "executed":
                yield "lost", (key, aim)


def ledgers_fail_over(r):
    """While its wallet is well and a majority is in touch, a ledger saves an order within its published `worst`, and a second for the wallet's own steps.

    That is not promised of a starved machine.
    """
    for key, calls in r.pays.items():
        for c in calls if key.startswith("pulse-") and not r.squeezed else ():
            id = c["account"].split(":")[0]
            excuses = r.troubles(lambda m, f: m.get("ledger") == id and (f["severe"] or m["role"] == "wallet"))
            if c["got"] - c["sent"] > r.worst[id] + SECOND and not promises.covered(excuses, c["sent"], c["got"]):
                during = [f["do"] for f in r.faults if f["start"] < c["got"] and f["end"] > c["sent"] and f.get("on", "".join(f["nodes"])).startswith(id + "/")]
                yield f"slow during {' and '.join(during) or 'no fault'}", (key, f"{(c['got'] - c['sent']) / SECOND:.1f} s", c["sent"])


def one_full_disk_refuses_nothing(r):
    """`ledgers_fail_over` would take a quick refusal for service."""
    for key, calls in r.pays.items():
        for c in (c for c in calls if key.startswith("pulse-") and "disk_full" in json.dumps(c["answer"])):
            id = c["account"].split(":")[0]
            lately = {n for f in r.faults if f["start"] < c["got"] and f["end"] > c["sent"] - 10 * SECOND  # Work may take that long to resume.
                      for n in f["nodes"] if r.members[n]["role"] == "ledger" and r.members[n]["ledger"] == id}
            if 2 * len(lately) < r.ledgers[id]["replicas"]:
                yield "refused though a majority had space", c


def stops_on_a_bad_disk(r):
    for d in (d for d in r.disks if d["role"] in ("ledger", "notary") and d["failed"]):
        if d["status"] is None and d["until"] - d["failed"] > 3 * SECOND:
            yield f"a {d['role']} ran on", d
        elif d["status"] is not None and (d["status"] == 0 or not re.search("no space left|input/output error", d["log"])):
            yield f"a {d['role']} stopped without the error", d


def ready_means_caught_up(r):
    yield from (("ready without its seats", x) for x in r.readied if x["lacks"])


def deadline_by_default(r):
    for key, calls in r.pays.items():
        if key.startswith("undated-") and calls:
            earliest, latest = calls[0]["sent"] - r.skew, max(c["got"] if c["status"] else c["got"] + 60 * SECOND for c in calls) + r.skew
            for e in (e for e in r.attempts[key] if e["state"] != "voided"):
                if not earliest <= e["terms"]["deadline"] - DEFAULT_DEADLINE <= latest:
                    yield "not 30 s", (key, f"{(e['terms']['deadline'] - calls[0]['sent']) / SECOND:.0f} s")


def commands_tell_the_truth(r):
    for c in r.typed:
        state, outcome = c["said"].get("state"), r.outcome(c["key"])
        if c["status"] == 0 and outcome != "paid" or state in customers.FINAL and state != outcome:
            yield "another outcome", (outcome, c)
        if c["said"].get("error", {}).get("code") == "key_reused":
            yield "a plain repeat was called key_reused", c
    yield from (("verify took an edited receipt" if v["edited"] else "verify refused a true receipt", v) for v in r.verified if v["edited"] != bool(v["status"]))


CHECKS = [claims_survive_aimed_faults, ledgers_fail_over, one_full_disk_refuses_nothing, stops_on_a_bad_disk, ready_means_caught_up, deadline_by_default, commands_tell_the_truth]


def lies(r):
    """As doctor.py's, for the checks of this file."""
    pulse = next(calls[0] for key, calls in r.pays.items() if key.startswith("pulse-") and r.outcome(key) == "paid")
    key, first = next((key, e) for key, slots in r.attempts.items() for e in slots if e["state"] == "executed" and e["id"] in r.onward)
    disk = dict(role="notary", failed=1, until=5 * SECOND, status=None, log="")

    def given(**parts):
        return r.__dict__, parts

    yield claims_survive_aimed_faults, "lost", (r.orders[key], dict(aim={})), (first, dict(state="refunded"))
    yield ledgers_fail_over, "slow during no fault", (pulse, dict(got=pulse["sent"] + 3 * SECOND)), given(faults=[], squeezed=False)
    yield one_full_disk_refuses_nothing, "refused though a majority had space", (pulse, dict(answer=dict(code="disk_full"))), given(faults=[])
    yield stops_on_a_bad_disk, "a notary ran on", given(disks=[disk])
    yield stops_on_a_bad_disk, "a notary stopped without the error", given(disks=[disk | dict(status=1)])
    yield ready_means_caught_up, "ready without its seats", given(readied=[dict(lacks=["a committee"])])
    yield deadline_by_default, "not 30 s", given(pays={"undated-0": [pulse]}, attempts={"undated-0": r.attempts[pulse["body"]["key"]]})
    yield commands_tell_the_truth, "another outcome", given(typed=[dict(key=key, status=1, said=dict(state="refused"))])
    yield commands_tell_the_truth, "a plain repeat was called key_reused", given(typed=[dict(key=key, status=1, said=dict(error=dict(code="key_reused")))])
    yield commands_tell_the_truth, "verify took an edited receipt", given(verified=[dict(edited=True, status=0)])
    yield commands_tell_the_truth, "verify refused a true receipt", given(verified=[dict(edited=False, status=1)])


def date_orders(record):
    """Gives an order with no deadline that of its first escrow, as the other checks need. `deadline_by_default` judges it."""
    slots = {id: e for x in filter(None, record["replicas"].values()) for id, e in x["escrows"].items() if e["state"] != "voided"}
    for key, placed in record["orders"].items():
        if "placed" in placed:
            order, = placed["versions"]
            first = slots.get(wire.escrow_id(*order["sender"].split(":"), wire.slot_key(key), wire.slot_time(key), 0))
            order["deadline"] = stamp(first["terms"]["deadline"] if first else placed["placed"] + DEFAULT_DEADLINE)
    for c in record["calls"]:
        if c["kind"] == "pay" and "deadline" not in c["body"]:
            c["body"]["deadline"] = record["orders"][c["body"]["key"]]["versions"][0]["deadline"]


def judge(record, ordinary=operate.judge):
    date_orders(record)
    promises.CHECKS += CHECKS
    operate.LIES.append(lies)
    return ordinary(record)


async def disturb(net, seed, seconds, only):
    if only and only[0] == "squeeze":
        net.record["squeezed"] = True
        squeezing = asyncio.create_task(trials.squeeze(net))
        await disturb(net, seed, seconds, only[1:] or ["nothing"])
        return squeezing.cancel()
    if only and only[0] == "closure":  # Any other kinds that are named come between the closures.
        rng = random.Random(f"{seed} closures")
        for i in range(seconds // 20):
            await trials.closure(net, rng)
            await disturb(net, f"{seed} {i}", 15, only[1:] or ["nothing"])
        return
    until = now() + seconds * SECOND
    if only and only[0] == "aim":
        fixed = dict(word.split("=") for word in only[1:])
        return await asyncio.gather(*(trials.aim_at(net, corridors, until, random.Random(f"{seed} aim {i}"), fixed)
                                      for i, corridors in enumerate([["AB"], ["CD", "CE", "CE"]])))
    ledgers = [net.select("ledger", w.ledger) for w in net.select("wallet")]
    lanes = [ledgers[:2], ledgers[2:], [net.select("notary")], *(
        [net.select(role)[i::net.record["lanes"]]] for role in ("connector", "wallet") for i in range(net.record["lanes"]))]
    await asyncio.gather(*(trials.lane(net, groups, until, random.Random(f"{seed} lane {i}"), only) for i, groups in enumerate(lanes)))
    if net.record["blackout"]:  # Nothing else is under way, and the load goes on.
        await trials.blackout(net)
        await asyncio.sleep(10)


if __name__ == "__main__":
    if os.getpid() == 1 or "--judge" in sys.argv:  # Process 1 is the copy below. Every node, mount and filter ends with it.
        operate.Firms, operate.operate, operate.judge, run.Customers = Site, disturb, judge, Customers
        sys.exit(operate.main())
    with tempfile.TemporaryDirectory() as built:
        if "--relay" not in sys.argv:  # One that is given must have been built in this way too.
            machine.build(pathlib.Path(built))
            sys.argv += ["--relay", built + "/relay"]
        sys.exit(subprocess.run(["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc", sys.executable, *sys.argv]).returncode)
