"""Senders, receivers and thieves at the wallets' API. Everything that they send and get back is recorded."""

import asyncio
import datetime
import itertools
import functools
import json
import random
import time
import uuid

from network import connect, http, now

FINAL = ("paid", "refunded", "refused")
ACTIONS = dict(accept=70, slow=5, edge=10, decline=5, silence=5, both=5)
STYLES = dict(single=30, batch=30, together=10, again=8, rival=10, once=12)
DUST = ("B:39", "C:38")  # The sender and the receiver of a flood.


def stamp(micros):
    return (datetime.datetime(1970, 1, 1) + datetime.timedelta(microseconds=micros)).isoformat() + "Z"


def micros(text):
    return round(datetime.datetime.fromisoformat(text).timestamp() * 1e6)


def new_key(bits):
    """Half are UUIDv7s, whose time goes into the slot."""
    return str(uuid.UUID(int=now() // 1000 << 80 | 7 << 76 | 2 << 62 | bits >> 2)) if bits % 2 else f"p{bits:012x}"


def draw(rng, weights):
    return rng.choices(list(weights), weights.values())[0]


class Customers:
    styles, curiosity, hang_up = STYLES, 0.3, 0.005
    by_ticket = False

    def __init__(self, net, record, seed):
        self.tickets = {}  # By offer.
        self.deadlines = set()
        self.record, self.seed, self.rng = record, seed, random.Random(f"{seed} orders")
        self.wallets = {w.ledger: w for w in net.select("wallet")}
        self.provider = {id: (w.folder / "token").read_text().strip() for id, w in self.wallets.items()}
        self.accounts = [f"{l['id']}:{i}" for l in record["network"]["ledgers"] for i in range(l["customers"])]
        self.tokens, self.ended, self.tasks = {}, set(), set()
        self.asked = {}  # When each token was asked for.
        self.outbox = {id: [] for id in self.wallets}

    def spawn(self, work):
        task = asyncio.create_task(work)
        self.tasks.add(task)
        task.add_done_callback(lambda t: t.cancelled() or t.exception() or self.tasks.remove(t))
        return task

    async def call(self, kind, account, method, path, body=None, by=None, **notes):
        """Calls the wallet of an account, or of a ledger, with the provider's token or that of customer `by`."""
        ledger = account.split(":")[0]
        if by and by not in self.tokens and (status := await self.renew(by)) != 200:
            return status, None
        again = functools.partial(self.call, kind, account, method, path, body, by, **notes)
        asked = self.asked.get(by, 0)
        call = dict(kind=kind, account=account, path=path, body=body, by=by, sent=now(), status=0, answer=None, **notes)
        self.record["calls"].append(call)
        if kind == "accept" and notes.get("offer") in self.tickets:  # The record names an offer by its ID, however it is accepted.
            path, call["ticket"] = f"/offers/{self.tickets[notes['offer']]}/accept", True
        elif kind == "batch" and "accept" in body:
            body = body | dict(accept=[self.tickets.get(id, id) for id in body["accept"]])
        status, answer = await http(self.wallets[ledger].api, self.tokens[by] if by else self.provider[ledger], method, "/v1" + path, body)
        call.update(status=status, answer=answer, got=now())
        if by and status == 401 and any(ledger in x["ledgers"] and "stopped" in x and asked < x.get("started", now()) for x in self.record.get("restores", ())):
            call.update(kind="outdated")  # A restore has ended its token.
            return await again() if (status := await self.renew(by)) == 200 else (status, None)
        return status, answer

    async def renew(self, account: str) -> int:
        asked = now()
        status, token = await self.call("token", account, "GET", f"/accounts/{account}/token")
        if status == 200:
            self.tokens[account], self.asked[account] = token, asked
        return status

    async def insist(self, *args, tries=30, **notes):
        for _ in range(tries):
            status, answer = await self.call(*args, **notes)
            if status not in (0, 429, 503):
                break
            await asyncio.sleep(1)
        return status, answer

    def own(self, account):
        return account if int(account.split(":")[1]) % 2 else None

    def neighbour(self, account):
        ledger, number = account.split(":")
        return f"{ledger}:{int(number) ^ 1}"

    async def start(self):
        for account in self.accounts:
            self.tokens[account] = (await self.insist("token", account, "GET", f"/accounts/{account}/token"))[1]
        return [asyncio.create_task(work) for id in self.wallets
                for work in (self.follow(id), self.follow(id, f"{id}:5"), self.send_batches(id), self.choose(id))]

    # Senders.

    def deadline(self, key, seconds):
        """The checks know an order's escrows by their deadline, so no two orders may have the same."""
        due = now() + int(seconds * 1e6)
        while due in self.deadlines:
            due += 1
        self.deadlines.add(due)
        return due

    def order(self, key, sender, receiver, amount, mode, seconds, action="accept", max_cost=None):
        order = dict(key=key, memo=key, sender=sender, receiver=receiver, amount=amount, max_cost=max_cost or 2 * amount + 100,
                     mode=mode, deadline=stamp(self.deadline(key, seconds)))
        self.record["orders"][key] = dict(versions=[order], action=action)
        return order

    async def pay(self, order, tries=30):
        return await self.insist("pay", order["sender"], "POST", "/payments", order, by=self.own(order["sender"]), tries=tries)

    async def sender(self, key, rng):
        sender, receiver = rng.sample(self.accounts, 2)
        short = int(sender.split(":")[1]) < 2  # These spend more than they have.
        order = self.order(key, sender, receiver, rng.randint(100_000, 400_000) if short else rng.randint(1, 3000),
                           rng.choice(["atomic", "universal", "auto"]), rng.choice([2, 4, 4, 6, 8, 15]), draw(rng, ACTIONS))
        if rng.random() < 0.05:
            order["max_cost"] = int(order["amount"] * rng.uniform(0.95, 1.15)) + 1
        await self.place(order, rng)

    async def place(self, order, rng):
        key, sender, receiver, style = order["key"], order["sender"], order["receiver"], draw(rng, self.styles)
        if style == "batch":
            for _ in range(8):
                if key not in self.ended:
                    self.outbox[sender.split(":")[0]].append(("orders", order))
                    await asyncio.sleep(5)
        elif style == "once":
            await self.pay(order, tries=1)
        elif style == "together":
            await asyncio.gather(*(self.pay(order) for _ in range(3)))
        elif style == "rival":
            rival = order | rng.choice([dict(amount=order["amount"] + 1), dict(receiver=self.neighbour(receiver)), dict(memo=key + " b"),
                                        dict(max_cost=order["max_cost"] + 1), dict(mode="universal" if order["mode"] == "atomic" else "atomic")])
            self.record["orders"][key]["versions"].append(rival)
            first = self.spawn(self.pay(order))
            await asyncio.sleep(rng.choice([0, 0, 0.01, 1, 12]))
            await asyncio.gather(first, self.pay(rival))
        else:
            await self.pay(order)
            if style == "again":
                await asyncio.sleep(rng.uniform(0, 15))
                await self.pay(order)
        if rng.random() < self.curiosity:
            kind, suffix = rng.choice([("read", ""), ("wait", "?wait=true"), ("read", "/trace"), ("receipt", "/receipt")])
            await self.call(kind, sender, "GET", f"/accounts/{sender}/payments/{key}{suffix}", by=self.own(sender), key=key)
        if rng.random() < self.curiosity:
            account = rng.choice([a for a in (sender, receiver) if a.split(":")[0] in self.wallets])
            await self.call("balance", account, "GET", f"/accounts/{account}", by=self.own(account))
        if rng.random() < self.curiosity / 30:
            await self.call("history", sender, "GET", f"/accounts/{sender}/history", by=self.own(sender))
        if rng.random() < self.curiosity / 10:
            method, path, body = rng.choice([("POST", "/payments", order | dict(key="theft-" + key)), ("GET", f"/accounts/{sender}", None)] + [
                ("GET", f"/accounts/{sender}/{what}", None) for what in ("token", "history", "statement", f"payments/{key}")])
            await self.call("theft", sender, method, path, body, by=self.neighbour(sender))

    async def load(self, rate):
        due = time.monotonic()
        while True:
            due += self.rng.expovariate(rate)
            await asyncio.sleep(due - time.monotonic())
            self.spawn(self.sender(new_key(self.rng.getrandbits(48)), random.Random(self.rng.random())))

    async def limit_lock(self, key, sender, receiver, amount, max_cost, rng):
        """Orders with a `max_lock_ms` that some routes fit, and perhaps tries to change it under the same key."""
        order = self.order(key, sender, receiver, amount, rng.choice(["universal", "universal", "auto", "atomic"]), 6, max_cost=max_cost)
        order["max_lock_ms"] = rng.randint(1, 40_000)
        await self.call("quote", sender, "POST", "/quotes", order)
        await self.pay(order)
        if rng.random() < 0.3:
            self.record["orders"][key]["versions"].append(order | dict(max_lock_ms=order["max_lock_ms"] + 1))
            await self.pay(self.record["orders"][key]["versions"][1])

    async def limit_locks(self):
        rng = random.Random(f"{self.seed} locks")
        while True:
            await asyncio.sleep(0.1)
            self.spawn(self.limit_lock(f"l{rng.getrandbits(48):012x}", *rng.sample(self.accounts, 2), 10, None, random.Random(rng.random())))

    async def flood(self, count):
        """One customer orders more than its wallet will take. Nobody answers, so that all of it falls due together."""
        for wave in itertools.count() if count else ():
            await asyncio.sleep(5)
            due = stamp(now() + 20_000_000)
            for i in range(count):
                order = self.order(f"dust-{wave}-{i}", *DUST, 1, "atomic", 0, "ignore")
                order["deadline"] = due
                self.outbox[DUST[0].split(":")[0]].append(("orders", order))
                if i % 300 == 0:
                    await asyncio.sleep(0.1)
            await asyncio.sleep(30)

    async def send_batches(self, ledger):
        while True:
            await asyncio.sleep(0.1)
            items, self.outbox[ledger], body = self.outbox[ledger][:1000], self.outbox[ledger][1000:], {}
            for kind, item in items:
                body.setdefault(kind, []).append(item)
            if body:
                self.spawn(self.call("batch", ledger, "POST", "/batch", body))

    async def probe(self, sender, receiver, mode, amount=10, max_cost=None, name="probe"):
        """Once the network is whole, payments must flow again."""
        for i in range(10):
            order = self.order(f"{name}-{sender}-{receiver}-{mode}-{i}", sender, receiver, amount, mode, 5, max_cost=max_cost)
            await self.pay(order)
            _, p = await self.insist("wait", sender, "GET", f"/accounts/{sender}/payments/{order['key']}?wait=true", key=order["key"], tries=3)
            if isinstance(p, dict) and p.get("state") == "paid":
                return
            await asyncio.sleep(2)

    # Receivers.

    async def choose(self, ledger):
        """Some receivers accept automatically, and say so again in case a disk was lost. Two of them keep changing their minds."""
        accounts = [a for a in self.record["automatic"] if a.startswith(ledger + ":")]
        for turn in itertools.count():
            for i, account in enumerate(accounts):
                await self.call("choose", account, "PUT", f"/accounts/{account}/auto-accept", i > 1 or turn % 2 == 0, by=self.own(account))
            await asyncio.sleep(6)

    async def follow(self, ledger, by=None):
        """Follows events, and hangs up at random, between any two of them, to resume from the highest cursor seen."""
        cursor, rng = 0, random.Random(f"{self.seed} {ledger} {by}")
        query = "&tickets=true" * (self.by_ticket and not by)
        while True:
            try:
                async with connect(self.wallets[ledger].api, self.tokens[by] if by else self.provider[ledger], "GET", f"/v1/events?after={cursor}{query}") as reader:
                    while (line := await reader.readline()).endswith(b"\n"):
                        if line.startswith(b"data:"):
                            event = json.loads(line[5:])
                            cursor, p = max(cursor, event.get("cursor", 0)), event["payment"]
                            if "ticket" in event:
                                self.tickets[p["id"]], event["ticket"] = event["ticket"], True
                            self.record["events"].append(event | dict(ledger=ledger, by=by, got=now()))
                            if not by and p["state"] == "offered":
                                self.spawn(self.receiver(p))
                            elif not by and p["state"] in FINAL:
                                self.ended.add(p.get("key"))
                            if rng.random() < self.hang_up:
                                break
            except OSError:
                pass
            await asyncio.sleep(rng.uniform(0.05, 0.4))

    def action(self, key):
        return self.record["orders"][key]["action"]

    async def receiver(self, offer):
        key, account = offer["memo"].split()[0], offer["receiver"]
        action, rng = self.action(key), random.Random(key)
        left = (micros(offer["deadline"]) - now()) / 1e6
        await asyncio.sleep(dict(slow=left * rng.random(), edge=left + rng.gauss(0, rng.choice([0.01, 0.3]))).get(action, 0))
        if action == "ignore" or action == "accept" and account in self.record["automatic"] and rng.random() < 0.7:
            return
        if action == "silence":
            await self.call("theft", account, "POST", f"/offers/{offer['id']}/accept", by=self.neighbour(account))
            return
        for answer in dict(decline=["decline"], both=rng.sample(["accept", "decline"], 2)).get(action, ["accept"]):
            if rng.random() < self.styles["batch"] / sum(self.styles.values()):
                self.outbox[account.split(":")[0]].append((answer, offer["id"]))
            else:
                self.spawn(self.insist(answer, account, "POST", f"/offers/{offer['id']}/{answer}", by=self.own(account), offer=offer["id"], tries=3))

    async def read_books(self, account):
        path, events, page = f"/accounts/{account}", [], dict(before=None)
        while "before" in page:
            status, page = await self.insist("history", account, "GET", f"{path}/history" + (f"?before={page['before']}" if page["before"] else ""), tries=5)
            page = page if status == 200 else {}
            events += page.get("events") or []
        self.record["books"][account] = dict(history=events, balance=(await self.insist("balance", account, "GET", path, tries=5))[1],
                                             statement=(await self.insist("statement", account, "GET", path + "/statement", tries=5))[1])
