#!/usr/bin/env python3
"""operate.py's network and customers, while ledgers and wallets lose what they had. It takes the same options.

    lab/check/setbacks.py --seed 1 --only wiped reverted twin silent blank gone
    lab/check/setbacks.py --seed 1 --only restore restore:A restore:B+C:40     # Any ledgers; A; B and C together, after 40 s down.
"""

import asyncio
import collections
import contextlib
import functools
import itertools
import pathlib
import random
import re
import shutil
import sys
import tempfile
from collections.abc import Awaitable, Callable, Iterator
from typing import Any

sys.dont_write_bytecode = True
import aftermath
import customers
import faults
import operate
import run
from network import Node, http, now
from record import SECOND
from sessions import FIRST, LAST, Json, Session, Unfinished

OF_WALLETS = ["wiped", "reverted", "twin"]  # Its disk is deleted, or an old one is put back, or it is paused and wakes beside a successor.
OF_LEDGERS = ["silent", "blank", "gone"]  # Old or empty disks are put back without a word, or a replica goes for good.
NEAREST = dict(A="BCDE", B="ACDE", C="EBDA", D="CEBA", E="CDBA")


class Firms(operate.Firms):
    def __init__(self, binary: pathlib.Path, out: pathlib.Path, record: Json) -> None:
        restoring = any(word.startswith("restore") for word in sys.argv)  # Its commands need the operator's one link, so nobody watches.
        record.update(open_payments=True, operated=list(NEAREST) * restoring, sessions=[], answered=[], twins=[], silences=[], restarts=[], restores=[])
        for ledger in record["network"]["ledgers"]:
            ledger["customers"] = LAST
        super().__init__(binary, out, record)
        self.published = {w.ledger: w.api for w in self.select("wallet")}
        self.taken: collections.Counter[str] = collections.Counter()

    def note(self, do: str, nodes: list[Any], severe: bool = False) -> Json:
        fault = dict(do=do, nodes=[n.name for n in nodes], severe=severe, start=now(), end=2**62)
        self.record["faults"].append(fault)
        return fault

    async def mend(self, fault: Json, nodes: list[Any]) -> None:
        await asyncio.sleep(0.3)
        await faults.recover(self, nodes)
        fault["end"] = now()

    async def copy(self, n: Any) -> pathlib.Path:
        """As a snapshot of its file system would be."""
        fault, path = self.note("copy", [n], len(self.select(n.role, n.ledger)) == 1 and n.role == "ledger"), pathlib.Path(tempfile.mkdtemp(dir=n.folder)) / "data"
        with n.paused():
            await asyncio.sleep(0.05)
            await asyncio.to_thread(shutil.copytree, n.disk / "data", path)
        fault["end"] = now()
        return path

    async def back_up(self, n: Any) -> pathlib.Path:
        """By the guide, while the replica serves. A second call brings the first one's folder up to date."""
        path: pathlib.Path = n.folder / "nightly"
        await self.relay("ledger", "backup", n.folder / "node.toml", path)
        await self.relay("ledger", "verify", path)
        return path

    async def as_operator(self, ledger: str, *words: str) -> str:
        return str((await self.relay(*words, "--json", "--timeout", "20s", "--config", self.folder / f"nodes/{ledger}.operator/node.toml"))[1])


class Customers(customers.Customers):
    def __init__(self, net: Firms, record: Json, seed: int) -> None:
        super().__init__(net, record, seed)
        self.accounts: list[str] = [a for a in self.accounts if int(a.split(":")[1]) < FIRST]
        net.customers = self

    async def receiver(self, offer: Json) -> None:
        if not aftermath.aside(offer["receiver"]):
            await super().receiver(offer)

    def between(self, a: str, b: str, rng: random.Random, seconds: float, action: str) -> Any:
        """An order of a sender that has the money, to a receiver that is asked."""
        return self.order(customers.new_key(rng.getrandbits(48)), f"{a}:{rng.randrange(10, 19)}", f"{b}:{rng.randrange(19, 28)}", rng.randint(1, 3000),
                          rng.choice(["auto", "universal"]), seconds, action)


@contextlib.contextmanager
def dead(nodes: list[Any]) -> Iterator[None]:
    with contextlib.ExitStack() as undo:
        for n in nodes:
            undo.enter_context(n.dead())
        yield


async def within(seconds: float, holds: Callable[[], Awaitable[Any]]) -> Any:
    limit = now() + seconds * SECOND
    while not (result := await holds()) and now() < limit:
        await asyncio.sleep(0.2)
    return result


async def stage(session: Session, step: Callable[[], Awaitable[None]]) -> None:
    try:
        if "unfinished" not in session.notes:
            await step()
    except Unfinished as error:
        session.notes["unfinished"] = str(error)[:600]


# Wallets.

async def offers(net: Firms, ways: list[tuple[str, str]], seconds: float, rng: random.Random) -> list[Json]:
    """Makes an offer from each first ledger to each second, which nobody else answers."""
    start, orders = len(net.record["events"]), [net.customers.between(a, b, rng, seconds, "ignore") for a, b in ways]
    await asyncio.gather(*(net.customers.pay(order, tries=1) for order in orders))

    def seen() -> list[Json]:
        shown = (e["payment"] for e in net.record["events"][start:])
        return list({p["memo"]: p for p in shown if p["state"] == "offered" and p.get("memo") in {o["key"] for o in orders}}.values())

    await within(seconds / 4, lambda: asyncio.sleep(0, len(seen()) == len(orders)))
    return seen()


def accept(net: Firms, open_offers: list[Json]) -> None:
    for p in open_offers:
        net.customers.spawn(net.customers.call("accept", p["receiver"], "POST", f"/offers/{p['id']}/accept", offer=p["id"]))


async def last_words(net: Firms, ledger: str, open_offers: list[Json], rng: random.Random) -> list[Json]:
    """A batch, and an answer to each offer. The wallet can reach only its ledger, so no other party hears of them."""
    async def answer(offer: Json, how: str) -> Json:
        status, _ = await net.customers.call(how, offer["receiver"], "POST", f"/offers/{offer['id']}/{how}", offer=offer["id"])
        return dict(offer=offer["id"], account=offer["receiver"], how=how, status=status, got=now())

    orders = [net.customers.between(ledger, rng.choice(NEAREST[ledger]), rng, 20, "accept") for _ in range(20)]
    _, *answers = await asyncio.gather(net.customers.call("batch", ledger, "POST", "/batch", dict(orders=orders)),
                                       *map(answer, open_offers, itertools.cycle(["decline", "accept"])))
    return [a for a in answers if a["status"] == 200]


async def second_thoughts(net: Firms, answers: list[Json]) -> None:
    for a in answers:
        status, listed = await net.customers.insist("offers", a["account"], "GET", f"/offers?account={a['account']}")
        net.record["answered"].append(a | dict(back=now(), listed=status == 200 and a["offer"] in [p["id"] for p in listed or []]))
        if a["how"] == "decline":
            await net.customers.call("accept", a["account"], "POST", f"/offers/{a['offer']}/accept", offer=a["offer"])


async def wake(net: Firms, wallet: Any, process: Any, session: Session, api: str, resume: contextlib.ExitStack) -> None:
    """Calls are waiting for the old process when it wakes. It knows nothing of what its successor has ended."""
    async def change() -> None:
        session.tried("a change at a deposed wallet", False, await session.choose(session.wary, True))

    session.at = api
    waiting = asyncio.gather(stage(session, session.try_ended), stage(session, change))
    await asyncio.sleep(0.3)
    resume.close()
    await waiting
    session.at = None
    await within(20, lambda: asyncio.sleep(0, process.poll() is not None))
    net.record["twins"].append(dict(node=wallet.name, status=process.poll()))
    process.kill()


async def forget(net: Firms, ledger: str, do: str, rng: random.Random) -> None:
    (wallet,), session = net.select("wallet", ledger), Session(net, do, ledger, NEAREST[ledger][0])
    await stage(session, session.begin)
    old, open_offers = await net.copy(wallet), await offers(net, [(NEAREST[ledger][0], ledger)] * 8, 25, rng)
    if do != "twin":
        await stage(session, session.end)
    fault, out = net.note(do, [wallet]), [(wallet.name, n.name) for n in net.nodes if n.ledger != ledger]
    with contextlib.ExitStack() as down, contextlib.ExitStack() as paused:
        with net.cut(reset=out + [way[::-1] for way in out]):
            await asyncio.sleep(0.05)
            answers = await last_words(net, ledger, open_offers, rng)
            process = wallet.process
            if do == "twin":
                paused.enter_context(wallet.paused())
                wallet.process = None  # Its exit is no crash.
            down.enter_context(wallet.dead())
        if do == "twin":
            folder = old.parent.rename(net.folder / "nodes" / f"{wallet.folder.name}-{now()}")
            for name in ("key", "token", "admin-token", "webhook-secret", "directory.json"):
                shutil.copy(wallet.folder / name, folder)
            (folder / "node.toml").write_text(re.sub(r"(listen = '127\.\d+\.0)\.1:", r"\1.4:", (wallet.folder / "node.toml").read_text()))
            twin, api = Node(dict(name=folder.name, role="wallet", address=""), net.folder), wallet.api
            net.start(twin)
            down.callback(setattr, wallet, "api", api)
            down.callback(twin.kill)
            wallet.api = api.replace(".0.1:", ".0.4:")
            await faults.recover(net, [twin])
            await second_thoughts(net, answers)
            await stage(session, session.end)
            await wake(net, wallet, process, session, api, paused)
        else:
            shutil.rmtree(wallet.disk / "data")
            if do == "reverted":
                old.rename(wallet.disk / "data")
    await net.mend(fault, [wallet])
    await second_thoughts(net, answers)
    await stage(session, session.try_all)


# Ledgers.

async def put_back_silently(net: Firms, ledger: str, copies: list[pathlib.Path] | None) -> None:
    """Starts each replica on its old disk, or an empty one. They are all down before and after, and their own disks are left in `right`."""
    replicas, account = net.select("ledger", ledger), f"{ledger}:7"
    lengths: list[int] = []
    processes: list[Any] = []
    silence: Json = dict(ledger=ledger, old=bool(copies), said=[], logged=[])
    phrase = "the ledger has stopped, because it has gone back" if copies else "nothing says that this is its first start"

    def logged() -> list[bool]:
        return [phrase.encode() in (n.folder / "log").read_bytes()[at:] for n, at in zip(replicas, lengths)]

    async def explains() -> bool:
        if not copies and len(replicas) == 1 and processes[0].poll():  # A lone replica has nobody to copy from, and exits.
            return all(logged())
        silence["readyz"] = [await http(n.admin, "", "GET", "/readyz", timeout=2) for n in replicas]
        return all(status == 503 and phrase in str(text) for status, text in silence["readyz"])

    async def ask() -> None:
        while True:
            net.customers.spawn(net.customers.call("balance", account, "GET", f"/accounts/{account}"))
            await asyncio.sleep(0.1)

    for i, n in enumerate(replicas):
        (n.disk / "data").rename(n.disk / "right")
        if copies:
            await asyncio.to_thread(shutil.copytree, copies[i], n.disk / "data")
    silence["start"], asking = now(), asyncio.create_task(ask())
    for _ in range(2):  # A restart changes nothing.
        lengths, processes = [(n.folder / "log").stat().st_size for n in replicas], []
        with contextlib.ExitStack() as undo:
            for n in replicas:
                net.start(n)
                processes.append(n.process)
                undo.callback(n.process.wait)
                undo.callback(n.process.kill)
                n.process = None  # An exit is no crash.
            silence["said"].append(await within(20, explains))
            await asyncio.sleep(1)
        silence["logged"] += logged()
    asking.cancel()
    silence["end"] = now()
    net.record["silences"].append(silence)


async def go_back(net: Firms, ledger: str, do: str, rng: random.Random) -> None:
    """The right disks still exist, so afterwards nothing may be missing."""
    replicas, session = net.select("ledger", ledger), Session(net, do, ledger, NEAREST[ledger][0])
    await stage(session, session.begin)
    copies = [await net.copy(n) for n in replicas] if do == "silent" else None
    await asyncio.sleep(rng.uniform(3, 5))  # Members have no proof of a ledger's last second.
    await stage(session, session.end)
    fault = net.note(do, replicas, True)
    with dead(replicas):
        await put_back_silently(net, ledger, copies)
        for n in replicas:
            shutil.rmtree(n.disk / "data", ignore_errors=True)
            (n.disk / "right").rename(n.disk / "data")
    await net.mend(fault, replicas + net.select("wallet", ledger))
    await stage(session, session.try_all)


async def lose_replica(net: Firms, ledger: str, _: str, rng: random.Random) -> None:
    """A change of a customer's choice takes a commit, so those show when the ledger serves."""
    lost, *survivors = rng.sample(net.select("ledger", ledger), len(net.select("ledger", ledger)))
    commits: list[tuple[int, int]] = []

    async def commit(i: int) -> None:
        sent, wallet = now(), net.customers.wallets[ledger]
        if (await http(wallet.api, net.customers.provider[ledger], "PUT", f"/v1/accounts/{ledger}:{FIRST}/auto-accept", i % 2 == 0))[0] == 200:
            commits.append((sent, now()))

    async def pulse() -> None:
        for i in itertools.count():
            net.customers.spawn(commit(i))
            await asyncio.sleep(0.05)

    gone, pulsing = net.note("gone", [lost]), asyncio.create_task(pulse())
    with lost.dead():
        await asyncio.sleep(10)
        for n in survivors:
            disk, old = rng.choice(["own", "own", "old", "empty"]), await net.copy(n)
            await asyncio.sleep(1)
            fault = net.note("survivor", [n], len(survivors) == 2)
            with n.dead():
                killed = now()
                if disk != "own":
                    shutil.rmtree(n.disk / "data")
                if disk == "old":
                    old.rename(n.disk / "data")
                await asyncio.sleep(rng.choice([0, 0.5, 2]))
                net.start(n)
            back = now()
            await net.mend(fault, [n])
            await asyncio.sleep(1)
            times = [killed, *sorted(got for sent, got in commits if sent > killed), now()]
            net.record["restarts"].append(dict(node=n.name, of=len(survivors) + 1, disk=disk, killed=killed, served=times[1] - back,
                                               longest=max(b - a for a, b in itertools.pairwise(times))))
        shutil.rmtree(lost.disk / "data")  # The last checks read every replica.
    pulsing.cancel()
    await net.mend(gone, [lost])


async def settle(net: Firms, ledgers: list[str], notes: Json) -> None:
    """docs/guides/reconciling.md, for an operator that believes every break."""
    async def look() -> Json:
        return {id: aftermath.parse(await net.as_operator(id, "ledger", "breaks", id, "--closed")) for id in ledgers}

    async def finished() -> bool:
        notes["report"] = await look()
        if all(report.get("open") for report in notes["report"].values()):
            notes.setdefault("opened", now())
        return "opened" in notes and not any(report.get("unfinished") for report in notes["report"].values())

    for id in ledgers:
        await net.as_operator(id, "open", f"{id}:suspense", "--owner", f"{id}/operator")
        await net.as_operator(id, "issue", f"{id}:suspense", "1,000,000", "--key", "float")
    for _ in range(9):
        notes["finished"] = await within(90, finished)
        owing = [id for id, report in notes["report"].items() if any(map(aftermath.payable, report.get("breaks") or []))]
        doubting = [id for id, report in notes["report"].items() if any(map(aftermath.in_doubt, report.get("breaks") or []))]
        if not owing and not doubting and not any(report.get("unfinished_wallets") for report in notes["report"].values()):
            break
        for id in doubting if not owing else ():
            await net.as_operator(id, "ledger", "settle", id, "--dismiss", "--in-doubt")
        for id in owing:
            answer = aftermath.parse(await net.as_operator(id, "ledger", "settle", id, "--all"))
            for unchecked in answer.get("unchecked") or []:
                said = aftermath.parse(await net.as_operator(id, "ledger", "settle", id, unchecked))
                if said.get("error", {}).get("code") == "not_found" and all(b["id"] != unchecked for b in (await look())[id]["breaks"] or []):
                    net.record["failed"] = [c for c in net.record["failed"] if unchecked not in c["command"]]  # It has mended itself meanwhile.
        await asyncio.sleep(1)


async def by_the_guide(net: Firms, groups: list[list[Any]], copies: list[list[pathlib.Path]]) -> None:
    for group, old in zip(groups, copies):
        for n in group:
            shutil.rmtree(n.disk / "right", ignore_errors=True)
            aside = tempfile.mkdtemp(prefix="given-up.", dir=n.folder)
            for path in (n.disk / "data").glob("replica*"):
                shutil.move(path, aside)
        await net.relay("ledger", "restore", group[0].folder / "node.toml", *old)


async def lift_halt(net: Firms, ledger: str) -> None:
    """docs/guides/provider.md, for a provider that has nothing to repeat."""
    people = net.customers

    async def confirmed() -> bool:
        return (await people.call("confirm", ledger, "POST", "/suspended/confirm", ["freezes"]))[0] == 200

    await within(180, confirmed)
    await asyncio.gather(*(people.renew(account) for account in list(people.tokens) if account.startswith(ledger + ":")))


async def restore(net: Firms, ledgers: list[str], outage: int, twist: str, rng: random.Random) -> None:
    groups, people = [net.select("ledger", id) for id in ledgers], net.customers
    replicas = [n for group in groups for n in group]
    sessions = [Session(net, "restore", id, next(far for far in NEAREST[id] if far not in ledgers)) for id in ledgers]
    await asyncio.gather(*(stage(s, s.begin) for s in sessions))
    notes: Json = dict(ledgers=ledgers, copied=now())
    net.record["restores"].append(notes)
    ways = list(itertools.product(NEAREST, NEAREST))
    for n in replicas if twist == "live" else ():
        await net.back_up(n)
    held = await offers(net, ways, 15, rng)  # These are held in the backup.
    notes["copied"] = now()
    copies = [[await net.back_up(rng.choice(group))] if twist == "live" else [await net.copy(n) for n in group] for group in groups]
    accept(net, held[::2])
    # These still have time when they are repeated, so a repeat could pay again.
    patient = [people.between(a, b, rng, 120, "accept") for a, b in ways * 2]
    await asyncio.gather(*(people.pay(order, tries=1) for order in patient), asyncio.sleep(rng.uniform(3, 5)), *(stage(s, s.spend_a_gift) for s in sessions))
    held = held[1::2] + await offers(net, ways, 4, rng)  # These are accepted while the ledger is down.
    for n in net.nodes if twist == "rekey" else ():  # What they sealed in the lost window is then under an earlier key.
        if n.role == "wallet" and n.ledger in ledgers or n.name in aftermath.trading(net.record, ledgers):
            await net.rekey(n, False)
            await net.reload(n)
    await asyncio.gather(*(stage(s, s.end) for s in sessions))

    forgetful = [rng.choice([n for n in net.select("connector") if n.name in aftermath.trading(net.record, ledgers)])]
    forgetful += net.select("wallet", ledgers[0]) * rng.randrange(2)
    fault, also = net.note("restore", replicas, True), net.note("empty", forgetful)
    notes["stopping"] = now()
    with dead(forgetful):
        with dead(replicas):
            notes.update(stopped=now(), forgetful=[n.name for n in forgetful], silent=rng.random() < 0.3 and twist != "live", outage=outage)
            for n in forgetful:
                shutil.rmtree(n.disk / "data")
            accept(net, held)
            if notes["silent"]:
                await asyncio.gather(*(put_back_silently(net, id, old) for id, old in zip(ledgers, copies)))
            await asyncio.sleep(notes["outage"])
            await by_the_guide(net, groups, copies)
        if twist == "twice":  # The first restore is itself lost, with all that it had put back.
            for n in forgetful:
                net.start(n)
            await asyncio.sleep(rng.uniform(3, 10))
            with dead(replicas):
                await by_the_guide(net, groups, copies)
        notes["started"] = now()
        early = [people.spawn(people.pay(order)) for order in patient[::2]] + [people.spawn(lift_halt(net, id)) for id in ledgers]
        await asyncio.sleep(rng.choice([0, 4]))  # The ledger is to wait for the connector.
    if rng.random() < 0.5:  # Somebody crashes while it reconciles.
        await asyncio.sleep(rng.uniform(0, 2))
        victim = rng.choice([n for n in net.nodes if n.ledger in ledgers or n.name in aftermath.trading(net.record, ledgers)])
        await faults.inject(net, [victim], "kill", 0, False, rng)
    await net.mend(also, forgetful)
    await net.mend(fault, replicas + [w for id in ledgers for w in net.select("wallet", id)])
    await settle(net, ledgers, notes)
    fault["end"] = notes.setdefault("opened", now())
    notes["settled"] = now()
    await asyncio.gather(*early, *(stage(s, functools.partial(s.try_all, restored=True)) for s in sessions))
    repeats = {c["body"]["key"]: c["body"] for c in net.record["calls"] if c["kind"] == "pay" and c["status"] == 200 and notes["copied"] - 5 * SECOND < c["sent"] < notes["started"]}
    for some in (list(repeats.values())[i:i + 20] for i in range(0, len(repeats), 20)):
        await asyncio.gather(*map(people.pay, some))
    await settle(net, ledgers, notes)


async def lanes(net: Firms, seed: int, seconds: int, only: list[str] | None) -> None:
    """Each kind comes at least once. A ledger and its wallet have one fault at a time, and a restore has the network to itself."""
    until, free = now() + seconds * SECOND, set(NEAREST)

    async def lane(menu: list[str], rng: random.Random) -> None:
        for i, word in enumerate(itertools.cycle(menu)):
            if i >= len(menu) and now() > until:
                return
            do, named = word.partition(":")[::2]
            if do == "restore":
                named, outage, twist, *_ = named.split(":") + ["", ""]
                await restore(net, named.split("+") if named else rng.sample(sorted(NEAREST), rng.choice([1, 1, 2])), int(outage or rng.choice([0, 2, 40])), twist, rng)
                continue
            fits = {id for id in named or NEAREST if do != "gone" or len(net.select("ledger", id)) > 1}
            while not fits & free:
                await asyncio.sleep(0.1)
            free.remove(ledger := rng.choice(sorted(fits & free)))
            await (forget if do in OF_WALLETS else lose_replica if do == "gone" else go_back)(net, ledger, do, rng)
            free.add(ledger)
            await asyncio.sleep(1)

    menus = [[word for word in only or OF_WALLETS + OF_LEDGERS if word.split(":")[0] in kinds] for kinds in (OF_WALLETS, OF_LEDGERS, ["restore"])]
    assert any(menus) and not (menus[2] and (menus[0] or menus[1])), "name some kinds of fault, or else some restores"
    net.record["kinds"] = [word.split(":")[0] for menu in menus for word in menu]
    await asyncio.gather(*(lane(menu, random.Random(f"{seed} lane {i}")) for i, menu in enumerate(menus)))


if __name__ == "__main__":
    operate.Firms, operate.operate, operate.judge, run.Customers = Firms, lanes, aftermath.judge, Customers
    sys.exit(operate.main())
