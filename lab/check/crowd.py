"""At peak load each ledger has a process of its own here: its customers, and its operator, who watches it and cheats."""

import asyncio
import collections
import itertools
import random

import faults
import promises
import run
import slices
import wire
from customers import Customers, draw, micros, new_key
from network import BROKEN, now

MODES = dict(atomic=75, universal=20, auto=5)
ACTIONS = dict(accept=970, slow=5, edge=10, decline=5, silence=5, both=5)
BUSIEST = 10  # How many of a ledger's busiest senders must be able to pay again.


class Crowd(Customers):
    styles, curiosity, hang_up = dict(batch=960, single=20, together=5, again=5, rival=5, once=5), 0.01, 0.0001

    def __init__(self, net, record, ledger):
        super().__init__(net, record | dict(network=dict(ledgers=[])), f"{record['seed']} {ledger}")
        self.record, self.wallets, self.accounts = record, {ledger: self.wallets[ledger]}, [f"{ledger}:5"]

    def deadline(self, key, seconds):
        return slices.mark(super().deadline(key, seconds), key, self.record["slices"])

    def action(self, key):
        """The sender is in another process, so the key decides."""
        return "accept" if key.startswith("probe") else draw(random.Random(f"{key} action"), ACTIONS)

    async def play(self, rows):
        for at, sender, receiver, amount, max_cost in rows:
            if (early := self.record["zero"] + at - now()) > 0:
                await asyncio.sleep(max(early / 1e6, 0.02))
            self.record["lag"] = max(self.record["lag"], -early)
            key = new_key(self.rng.getrandbits(64))
            if self.rng.random() < 0.01 and receiver != self.accounts[0]:  # The customer who follows a stream of its own.
                sender = self.accounts[0]
            if self.rng.random() < 0.001:
                max_cost = max_cost * 9 // 10 + 1
            order = self.order(key, sender, receiver, amount, draw(self.rng, MODES), self.rng.choice([4, 10, 10, 10]), max_cost=max_cost)
            self.spawn(self.place(order, self.rng))
            if (rng := random.Random(f"{key} lock")).random() < 0.01:
                self.spawn(self.limit_lock("l" + key, sender, receiver, amount, max_cost, rng))

    async def probe_corridors(self, rows):
        """Repeats the smallest order of each corridor in each mode, from the accounts that have paid least often."""
        (ledger,), network = self.wallets, self.record["network"]
        smallest = {row[2].split(":")[0]: row[2:] for row in sorted(rows, key=lambda row: -row[3])}
        used = collections.Counter([row[1] for row in rows] + [row[0] for row in smallest.values()] * 1000 + self.accounts * 1000)
        senders = iter(sorted((f"{ledger}:{i}" for l in network["ledgers"] if l["id"] == ledger for i in range(l["customers"])), key=used.__getitem__))
        await asyncio.gather(*(self.probe(next(senders), receiver, mode, amount, max_cost) for to, (receiver, amount, max_cost) in smallest.items()
                               for mode in promises.possible_modes(network, ledger, to)))

    async def probe_senders(self, rows):
        """Repeats the smallest order of each corridor, and of each of the busiest senders, from its own sender if that has the money."""
        (ledger,), network, rows = self.wallets, self.record["network"], [row[1:] for row in sorted(rows, key=lambda row: -row[3])]
        corridors, own = {row[1].split(":")[0]: row for row in rows}, {row[0]: row for row in rows}
        owed, tried = collections.Counter(), {}
        for key, order in self.record["orders"].items():  # These may yet take their money.
            if key not in self.ended and micros(order["versions"][0]["deadline"]) > now():
                owed[order["versions"][0]["sender"]] += max(version["max_cost"] for version in order["versions"])

        async def attempt(sender, receiver, amount, max_cost):
            modes = promises.possible_modes(network, ledger, receiver.split(":")[0])
            needed = owed[sender] = owed[sender] + max_cost * len(modes)
            status, balance = await self.call("balance", sender, "GET", f"/accounts/{sender}")
            if status == 200 and balance["available"] < needed:  # No other answer excuses it.
                return False
            for mode in modes:
                self.spawn(self.probe(sender, receiver, mode, amount, max_cost, promises.BUSY_PROBE))
            return True

        def once(row):
            if row[:2] not in tried:
                tried[row[:2]] = self.spawn(attempt(*row))
            return tried[row[:2]]

        for row in corridors.values():
            once(row)
        busiest, wanted = (own[sender] for sender, _ in collections.Counter(row[0] for row in rows).most_common()), BUSIEST
        while some := list(itertools.islice(busiest, wanted)):
            wanted -= sum(await asyncio.gather(*map(once, some)))


async def forger(net, extra):
    """Returns a cheat that aborts escrows with the notaries' real keys, but with one true signature too few, unless it has extra."""
    seats = await run.committees(net)

    def cheat(escrow, acceptance, rng):
        if not (members := seats.get(escrow["terms"]["committee"])) or rng.random() < 0.3:
            return run.steal(escrow, acceptance, rng)
        fast = rng.randrange(2)
        true = (len(members) - 1 if fast else len(members) // 3 * 2) + extra
        signers = members[:true] + members[:rng.randrange(2) * (not extra)]  # The first may sign again, in another's place.
        return run.deliver(escrow, None, signers, fast, rng)
    return run.usurp(seats, cheat)


async def export(net, replica, context):
    for _ in range(3):
        try:
            async with asyncio.timeout(90), wire.Link(replica.address, context) as link:
                return await link.export()
        except BROKEN as error:
            print(f"reading {replica.name}: {error!r}", flush=True)
            await asyncio.sleep(1)
            await faults.recover(net, [replica])  # Reading may uncover damage. The crash is judged like any other.


async def main(net, ledger, rows, pipe, args):
    async def meet():
        pipe.send(None)
        return await asyncio.to_thread(pipe.recv)

    record = net.record
    record.update(orders={}, calls=[], events=[], shown=[], books={}, replicas={}, lag=0)
    crowd, replicas, cursors = Crowd(net, record, ledger), net.select("ledger", ledger), collections.Counter()
    operator = wire.tls_context(net.folder / "nodes" / f"{ledger}.operator")
    await meet()
    cheat, often = await forger(net, args.traitors), min(0.02, 50 / (1 + len(rows)) + 0.002)
    background = [asyncio.create_task(run.watch(r, operator, record["shown"], cursors, crowd.rng, cheat, often)) for r in replicas]
    background += await crowd.start()
    record["zero"] = await meet()
    await crowd.play(rows)

    await meet()  # The network is whole again.
    await asyncio.gather(crowd.probe_corridors(rows), crowd.probe_senders(rows))
    while crowd.tasks:
        await asyncio.gather(*crowd.tasks)
        await asyncio.sleep(0.2)

    await meet()  # The ledgers are still.
    busy = collections.Counter(promises.ending(e["payment"])[0] for e in record["events"])
    await asyncio.gather(*map(crowd.read_books, {a for a, _ in busy.most_common(1)} | set(crowd.rng.sample(sorted(busy), min(len(busy), 20)))))
    for task in background:
        if task.done():
            task.result()
        task.cancel()
    for r in replicas:
        record["replicas"][r.name] = await export(net, r, operator)
    slices.save(args.out / f"{ledger}.record", {part: record[part] for part in slices.PARTS})
    await meet()
