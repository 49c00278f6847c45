#!/usr/bin/env python3
"""run.py's customers, faults and checks, while the firms also do what the guides describe.

They change and revoke keys, replace machines, vouch, reload prices, drain, and stop by SIGTERM. Each connector has a standby, each wallet a
webhook, and each node a directory file of its own, so that entries must spread. One ledger has one replica. Operators issue, transfer and
redeem money, and repeat each command under its key until it is answered.

    lab/check/operate.py --seed 1       # About three minutes on four cores.
"""

import argparse
import asyncio
import base64
import collections
import gc
import hmac
import itertools
import json
import os
import pathlib
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile

sys.dont_write_bytecode = True
import doctor
import faults
import network
import promises
import privacy
import run
import wire
from network import HERE, Node, now
from record import SECOND, Index

MENUS = dict(ledger=["term", "rekey", "stolen", "rekey-down", "replace", "vouch"], notary=["term", "rekey", "stolen", "rekey-down", "drain"],
             connector=["term", "rekey", "stolen", "rekey-down", "replace", "reprice", "drain", "outage"], wallet=["term", "rekey", "stolen", "rekey-down"])
SECRET = b"0123456789abcdef0123456789abcdef"
STARTING = 5 * SECOND  # For a new process to answer its operator.


class Firms(network.Network):
    def __init__(self, binary, out, record):
        (out / "network.json").write_text(json.dumps(record["network"]))
        (out / "proxy.py").symlink_to(HERE.resolve() / "proxy.py")
        network.HERE = out
        super().__init__(binary, out, record)
        self.equip(self.echo[3].split(":")[0] + ":9022")

    def equip(self, hooks):
        """Adds the standbys and the webhooks, and gives each node a directory file of its own."""
        self.flags, self.started, self.hooks = {}, {}, hooks
        self.standbys = [Node(dict(name=c.name + "/standby", role="connector", address=""), self.folder) for c in self.select("connector")]
        direct = "\n[addresses]\n" + "".join(f"'{n.name}' = '{n.address}'\n" for n in self.nodes)
        for folder in (self.folder / "nodes").iterdir():
            shutil.copy(self.folder / "directory.json", folder)
            text = (folder / "node.toml").read_text().replace("../../directory.json", "directory.json").replace("max_committees = 16", "max_committees = 200")
            if folder.name in privacy.VERBOSE:
                text = text.replace("level = 'INFO'", "level = 'DEBUG'")
            if folder.name.endswith(".wallet"):
                (folder / "webhook-secret").write_bytes(base64.b64encode(SECRET))
                (folder / "webhook-secret").chmod(0o600)
                text += f"\n[webhook]\nurl = 'http://{self.hooks}/{folder.name[:-7]}'\nsecret_file = 'webhook-secret'\n"
            (folder / "node.toml").write_text(text + direct * ("[addresses]" not in text))

    def start(self, n, before=(), **env):
        self.started[n] = now()
        with open(n.folder / "log", "a") as log:
            n.process = subprocess.Popen([*before, self.binary, n.role, *self.flags.pop(n.name, []), *["--standby"] * n.name.endswith("/standby"), n.folder / "node.toml"],
                                         stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=os.environ | {"GOMAXPROCS": "1"} | env)

    async def relay(self, *words, must=True):
        process = await asyncio.create_subprocess_exec(self.binary, *map(str, words), stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        out, error = await process.communicate()
        if must and process.returncode:
            self.record["failed"].append(dict(at=now(), command=list(map(str, words)), said=(out + error).decode()[-600:]))
        return process.returncode, out.decode()

    async def publish(self, n, entry, revokes):
        """Gives a new entry to its own node, and to no other."""
        (n.folder / "entry.json").write_text(entry)
        await self.relay("directory", "add", n.folder / "entry.json", *self.own(n))
        entry = json.loads(entry)["entries"][0]
        self.record["keys"].setdefault(n.name, []).extend(g["key"] for g in entry.get("grants", []) if g["use"] == "sign")
        self.record["revoked"] += [dict(node=n.name, key=r["key"], at=now()) for r in entry.get("revocations", []) if revokes]

    def own(self, n):
        return "--directory", n.folder / "directory.json", "--identities", self.folder / "identities"

    async def rekey(self, n, stolen):
        status, entry = await self.relay("keys", "change", n.folder / "node.toml", *self.own(n), *(["--stolen", "1h"] if stolen else ["--grace", "10s"]))
        if not status:
            await self.publish(n, entry, stolen)

    async def edit(self, n, change):
        (n.folder / "node.toml").write_text(change((n.folder / "node.toml").read_text()))
        await self.reload(n)

    async def reload(self, n):
        """A node takes no reload until it has opened its disk, so this waits for one that another fault has just had started."""
        while n.process and now() < self.started[n] + STARTING and not await n.status():
            await asyncio.sleep(0.05)
        process = n.process
        status, _ = await self.relay("admin", "reload", n.folder / "node.toml")
        if status and (n.process is not process or n.kept_down or not process):
            self.record["failed"].pop()  # Another fault took it down, and it reads the same files when it starts.

    def stop(self):
        super().stop()
        for n in self.standbys:
            n.kill()


async def inject(net, nodes, do, seconds, severe, rng):
    n = nodes[0]
    if do in faults.KINDS:
        return await faults.inject(net, nodes, do, seconds, severe, rng)
    if do == "outage":  # Longer than any gap, so that only its standby can claim.
        return await faults.inject(net, [n], "kill", 14, False, rng)
    peers = net.select(n.role, n.ledger)
    lone = n.role == "ledger" and len(peers) == 1
    gentle = do in ("rekey", "stolen", "reprice", "drain") and n.role != "ledger"  # These excuse nothing.
    fault = dict(do=do, nodes=[] if gentle else [n.name], on=n.name, severe=lone or do == "vouch", start=now(), end=2**62)
    net.record["faults"].append(fault)
    if do in ("rekey", "stolen"):
        await net.rekey(n, do == "stolen")
        await net.reload(n)
    elif do == "rekey-down":
        with n.dead():
            await net.rekey(n, rng.random() < 0.5)
            await asyncio.sleep(seconds)
    elif do == "replace":
        with n.dead():
            new = n.folder / f"new-{now()}"
            kind = [n.role, n.name, "--address", "127.0.0.1:" + n.address.split(":")[1]]
            status, entry = await net.relay("keygen", *kind, "--replace", "--folder", new, *net.own(n), *["--trust", "N0,N1,N2,N3"] * (n.role == "connector"))
            if not status:
                shutil.rmtree(n.disk / "data", ignore_errors=True)
                n.rotten = False
                (new / "key").replace(n.folder / "key")
                await net.publish(n, entry, True)
            await asyncio.sleep(seconds)
    elif do == "vouch":  # One replica stays down, so the other could not rejoin without the operator's word.
        other = rng.choice([p for p in peers if p is not n])
        fault["nodes"].append(other.name)
        with other.dead():
            await asyncio.sleep(rng.choice([0, 0.3, 2]))
            net.flags[n.name] = ["--vouch"]
            n.kill()
            await asyncio.sleep(1 + seconds)
        nodes = [n, other]
    elif do == "term" and (process := n.process):
        n.kept_down, n.process = n.kept_down + 1, None
        began = now()
        process.terminate()
        while process.poll() is None and now() - began < 10 * SECOND:
            await asyncio.sleep(0.02)
        net.record["stops"].append(dict(node=n.name, at=began, took=now() - began, status=process.poll()))
        process.kill()
        await asyncio.sleep(seconds)
        n.kept_down -= 1
    elif do == "reprice":  # Never below the first price, against which losses are judged.
        fees = iter(p["fee"] + rng.choice([0, 1, 5]) for c in net.record["network"]["connectors"] if c["id"] == n.name for p in c["pairs"])
        await net.edit(n, lambda text: re.sub(r"(?m)^fee = \d+", lambda _: f"fee = {next(fees)}", text))
    elif do == "drain":
        await net.edit(n, lambda text: text.replace("draining = false", "draining = true"))
        await asyncio.sleep(seconds)
        await net.edit(n, lambda text: text.replace("draining = true", "draining = false"))
    await asyncio.sleep(0.3)
    recovered = await faults.recover(net, nodes if do == "vouch" else [n])
    fault["end"] = now()
    return recovered


async def lane(net, groups, until, rng, only):
    """As faults.lane, with the operators' actions mixed in. A lone replica keeps its disk."""
    while now() < until:
        group = rng.choice(groups)
        n, role = rng.choice(group), group[0].role
        if role == "ledger" and rng.random() < 0.6:
            n = next(iter([p for p in group if (await p.status()).get("ledger", {}).get("leading")]), n)
        do = rng.choice(MENUS[role] if rng.random() < 0.6 else [k for k in faults.KINDS if k != "corrupt"])
        lone = role == "ledger" and len(group) == 1
        if lone and do in ("replace", "vouch", *faults.DISK) or only and do not in only:
            await asyncio.sleep(0.01)
            continue
        if not await inject(net, [n], do, rng.choice([0, 0.5, 1.5, 2.5, 5]), lone, rng):
            return
        await asyncio.sleep(rng.uniform(0, 3))


async def operator(net, ledger, until, rng):
    """Each command is cut short at random, and repeated under its key until it succeeds."""
    async def insist(*words):
        for _ in range(60):
            status, said = await net.relay(*words, "--json", "--timeout", rng.choice(["30ms", "100ms", "1s", "3s"]), "--config", net.folder / f"nodes/{ledger}.operator/node.toml", must=False)
            net.record["commands"].append(dict(ledger=ledger, words=words, status=status, said=said, at=now()))
            if not status and rng.random() < 0.7:
                return
            await asyncio.sleep(0.5)
    for account in ("vault", "till"):
        await insist("open", f"{ledger}:{account}", "--owner", f"{ledger}/operator")
    for i in itertools.takewhile(lambda _: now() < until, itertools.count()):
        await insist("issue", f"{ledger}:vault", "1.00", "--key", f"issue-{i}")
        await insist("transfer", f"{ledger}:vault", f"{ledger}:till", "0.30", "--key", f"transfer-{i}")
        await insist("redeem", f"{ledger}:till", "0.10", "--key", f"redeem-{i}")
        net.record["rounds"][ledger] = i + 1
        await asyncio.sleep(1)


async def hooks(net, rng):
    async def serve(reader, writer):
        try:
            while True:
                head = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")
                headers = {name.lower(): value for name, _, value in (line.partition(": ") for line in head[1:])}
                body, taken = await reader.readexactly(int(headers["content-length"])), rng.random() > 0.05
                mac = hmac.digest(SECRET, f"{headers['webhook-id']}.{headers['webhook-timestamp']}.".encode() + body, "sha256")
                hook = json.loads(body)
                net.record["hooks"].append(dict(id=headers["webhook-id"], type=hook["type"], payment=hook["data"] | dict(receipt=None), taken=taken, got=now(),
                                                signed="v1," + base64.b64encode(mac).decode() in headers["webhook-signature"].split()))
                writer.write(b"HTTP/1.1 %d X\r\nContent-Length: 0\r\n\r\n" % (200 if taken else 500))
        except (OSError, EOFError, asyncio.CancelledError):
            writer.close()
    return await asyncio.start_server(serve, *net.hooks.split(":"))


async def operate(net, seed, seconds, only):
    until = now() + seconds * SECOND
    ledgers = [net.select("ledger", w.ledger) for w in net.select("wallet")]
    lanes = [ledgers[:2], ledgers[2:], [net.select("notary")], *(
        [net.select(role)[i::net.record["lanes"]]] for role in ("connector", "wallet") for i in range(net.record["lanes"]))]
    everything = ledgers + [net.select("notary")] + [[n] for n in net.nodes if n.role in ("connector", "wallet")]
    await asyncio.gather(*([faults.blackout(net, everything, until, random.Random(f"{seed} blackout"))] if net.record["blackout"] else []),
                         *(lane(net, groups, until, random.Random(f"{seed} lane {i}"), only) for i, groups in enumerate(lanes)),
                         *(operator(net, id, until, random.Random(f"{seed} operator {id}")) for id in net.record["operated"]))


async def play(net, record, args):
    server = await hooks(net, random.Random(args.seed))
    for n in net.standbys:
        net.start(n)
    faults.run = lambda net, seed, seconds, **_: operate(net, seed, seconds, args.only)
    watch = run.watch  # An operator's key holds one link to a replica, so it cannot both watch and give commands.
    run.watch = lambda replica, *rest: asyncio.sleep(1e6) if replica.ledger in record["operated"] else watch(replica, *rest)
    await run.play(net, record, [], args)
    record["crashes"] += [dict(node=n.name, rotten=False, log=(n.folder / "log").read_text()[-2000:]) for n in net.standbys if n.process.poll() is not None]
    for _ in range(12):  # Pauses between a webhook's tries grow to 30 s.
        count = len(record["hooks"])
        await asyncio.sleep(5)
        owed = (h for h in record["hooks"] if h["type"] != "incoming.offered" and not any(x["copied"] < h["got"] < x["started"] for x in record.get("restores", [])))
        if count == len(record["hooks"]) and {h["id"] for h in owed} <= {h["id"] for h in record["hooks"] if h["taken"]}:
            break
    server.close()
    await privacy.probe(net)


class AnyOf(list):
    __eq__ = list.__contains__


def consents_under_any_key(r):
    """promises.early_only_with_consent, for connectors whose keys change."""
    def early(into, out):  # A lone replica commits without crossing any distance.
        return r.early(out) and (r.ledgers[into["ledger"]]["replicas"] > 1 or out["prepared"] < into["prepared"] + r.distance)

    for out in (r.slots[id] for id, into in r.incoming.items() if not into or early(into, r.slots[id])):
        if not (wire.parallel(out["terms"]) and out["terms"]["mode"] == "atomic"):
            yield "locked early without consents", out | dict(proof=None)
    for last in (e for e in r.last.values() if e["state"] == "executed" and wire.parallel(e["terms"])):
        hops = r.line(last) or []
        choices = [[[wire.requirement(key, into, out)] for key in set(r.members[out["payer"]]["signing"])] + [[]] * (not early(into, out)) for into, out in zip(hops, hops[1:])]
        if not any(wire.consents(sum(listed, [])) == last["terms"]["consents"] for listed in itertools.product(*choices)):
            yield "executed on other consents", last["payment"]


def standby_claims(r):
    """No standby ever fails here, so only the ledgers' outages excuse a loss."""
    for out in (r.slots[id] for id, into in r.incoming.items() if into and into["state"] != "executed" and r.slots[id]["state"] == "executed"):
        into = r.incoming[out["id"]]
        spans = r.troubles(lambda m, f: f["severe"] and m["role"] == "ledger" and m["ledger"] in (into["ledger"], out["ledger"]))
        if promises.covered(spans, out["settled"], into["expiry"]) <= r.downtime:
            yield "lost though a standby was up", (into, out)


def revoked_starts_nothing(r):
    since = {x["key"]: x["at"] for x in reversed(r.revoked)}
    for e in r.escrows:
        keys = [e["terms"]["receiver"]]
        if any(e["prepared"] > since.get(key, 2**62) + 40 * SECOND for key in keys):
            yield "locked under a revoked key", e | dict(proof=None)


def commands_work(r):
    yield from (("a command of the guides failed", f) for f in r.failed)
    yield from (("did not stop in 3 s with status 0", s) for s in r.stops if s["status"] != 0 or s["took"] > 3 * SECOND)


def operators_move_money_once(r):
    for id, rounds in r.rounds.items():
        if (r.operators[id].get("vault"), r.operators[id].get("till")) != ([70 * rounds, 0], [20 * rounds, 0]):
            yield "wrong balance", (id, rounds, r.operators[id])
    for c in r.commands:
        if c["status"] and not re.search("unavailable|timeout|deadline", c["said"]):
            yield "a repeat was refused", c


def webhooks_arrive(r):
    yield from (("not signed", h) for h in r.hooks if not h["signed"])
    yield from (("never delivered", end) for end in promises.endings(r) - {promises.ending(h["payment"]) for h in r.hooks if h["taken"]})
    ids, meanings = collections.defaultdict(set), collections.defaultdict(set)
    for h in r.hooks:
        ids[promises.ending(h["payment"])].add(h["id"])
        meanings[h["id"]].add(promises.ending(h["payment"]))
    yield from (("one event under two IDs", x) for x in ids.items() if len(x[1]) > 1)
    yield from (("two events under one ID", x) for x in meanings.items() if len(x[1]) > 1)


def lies(r):
    """As doctor.py's, for the checks of this file."""
    paid = next(e for e in r.escrows if (e["terms"]["mode"], e["state"]) == ("universal", "executed") and e["id"] in r.onward and r.onward[e["id"]]["state"] == "executed")
    hook = next(h for h in r.hooks if h["taken"])
    yield consents_under_any_key, "locked early without consents", (r.incoming, {r.onward[paid["id"]]["id"]: None})
    yield consents_under_any_key, "executed on other consents", (r.last[paid["payment"]], dict(terms=paid["terms"] | dict(consents=doctor.FALSE)))
    yield standby_claims, "lost though a standby was up", (paid, dict(state="refunded")), (r.__dict__, dict(faults=[]))
    yield revoked_starts_nothing, "locked under a revoked key", (r.__dict__, dict(revoked=[dict(key=paid["terms"]["receiver"], at=0)]))
    yield commands_work, "a command of the guides failed", (r.__dict__, dict(failed=[{}]))
    yield commands_work, "did not stop in 3 s with status 0", (r.__dict__, dict(stops=[dict(status=0, took=4 * SECOND)]))
    yield operators_move_money_once, "wrong balance", (r.rounds, dict(A=r.rounds.get("A", 0) + 1))
    yield operators_move_money_once, "a repeat was refused", (r.__dict__, dict(commands=[dict(status=1, said="key_reused")]))
    yield webhooks_arrive, "not signed", (hook, dict(signed=False))
    yield webhooks_arrive, "never delivered", (r.__dict__, dict(hooks=[]))
    yield webhooks_arrive, "one event under two IDs", (r.__dict__, dict(hooks=[hook, hook | dict(id="")]))
    yield webhooks_arrive, "two events under one ID", (r.__dict__, dict(hooks=[hook, hook | dict(payment=hook["payment"] | dict(state=""))]))


LIES = [lies, privacy.lies]


def judge(record):
    record["operators"] = {}
    for name, x in record["replicas"].items():  # The operators' own accounts are judged apart.
        if x:
            x["escrows"] = {id: e for id, e in x["escrows"].items() if e["payer"] not in ("mint", "vault", "till")}
            record["operators"][name.split("/")[0]] = {a: x["balances"].pop(a, None) for a in ("mint", "vault", "till")}
    for m in record["directory"]["members"]:
        m["signing"] = AnyOf([m["signing"], *record["keys"].get(m["name"], [])])
    record["events"] += [dict(payment={k: v for k, v in h["payment"].items() if k != "receipt"}, got=h["got"], by="webhook") for h in record["hooks"]]
    index = Index(record)
    found = promises.breaches(index, [promises.told_the_truth])  # Only this check sees the webhooks.
    index.events = [e for e in index.events if e["by"] != "webhook"]
    promises.CHECKS[:] = [c for c in promises.CHECKS if c is not promises.early_only_with_consent] + [
        consents_under_any_key, standby_claims, revoked_starts_nothing, commands_work, operators_move_money_once, webhooks_arrive, *privacy.CHECKS]
    found |= promises.breaches(index, [c for c in promises.CHECKS if c is not promises.told_the_truth])
    counts = promises.count(index) + collections.Counter(webhooks=len(record["hooks"]), commands=len(record["commands"]), rounds=sum(record["rounds"].values()))
    return promises.report(record, found, counts) & doctor.report([told for some in LIES for told in doctor.tell(index, some)], checks=[])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=90)
    parser.add_argument("--rate", type=float, default=60)
    parser.add_argument("--distance", type=int, default=0)
    parser.add_argument("--only", nargs="*", help="only these kinds of fault and action")
    parser.add_argument("--blackout", action="store_true", help="kill everything but the standbys at once, midway")
    parser.add_argument("--lanes", type=int, default=1, help="how many connectors, and how many wallets, are disturbed at once")
    parser.add_argument("--tickets", action="store_true", help="receivers ask for tickets, and accept by them")
    parser.add_argument("--relay")
    parser.add_argument("--out", type=pathlib.Path)
    parser.add_argument("--judge", type=pathlib.Path)
    args = parser.parse_args()
    run.Customers.by_ticket = args.tickets
    args.flood = 0
    gc.disable()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    out = (args.judge or args.out or pathlib.Path(tempfile.mkdtemp(prefix=f"relay-operate-{args.seed}-"))).resolve()
    if not args.judge:
        out.mkdir(parents=True, exist_ok=True)
        if not args.relay:
            subprocess.run(["go", "build", "-o", out / "relay", "./cmd/relay"], cwd=HERE.parent.parent, check=True)
        record = dict(seed=args.seed, start=now(), network=json.loads((HERE / "network.json").read_text()), orders={}, calls=[], events=[], shown=[], faults=[],
                      crashes=[], stuck=[], books={}, replicas={}, distance=1000 * args.distance,
                      keys={}, revoked=[], failed=[], stops=[], hooks=[], commands=[], rounds={}, operated=["A", "E"], blackout=args.blackout, lanes=args.lanes)
        record["network"]["ledgers"][3]["replicas"] = 1
        record["automatic"] = [f"{l['id']}:{i}" for l in record["network"]["ledgers"] for i in range(28, 36)]
        net = Firms(args.relay or out / "relay", out, record)
        try:
            asyncio.run(play(net, record, args))
        finally:
            net.stop()
            (out / "record.json").write_text(json.dumps(record))
    passed = judge(json.loads((out / "record.json").read_text()))
    if passed and not (args.out or args.judge):
        shutil.rmtree(out)
    print("passed" if passed else f"FAILED; the record is in {out}")
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
