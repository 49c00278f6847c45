"""The record of a run, indexed for the checks. Times are microseconds since 1970."""

import collections

import wire
from customers import micros

SECOND = 1_000_000


def items(batch):
    """A batch, as a call for each thing in it."""
    for kind in ("orders", "accept", "decline"):
        refused = batch["status"] == 200 and batch["answer"].get(kind) or {}
        for i, item in enumerate(batch["body"].get(kind, [])):
            call = dict(kind=kind, account=batch["account"], sent=batch["sent"], got=batch.get("got"), status=422 if str(i) in refused else batch["status"],
                        answer=refused.get(str(i)) or batch["status"] >= 400 and batch["answer"])
            yield call | dict(kind="order", body=item) if kind == "orders" else call | dict(offer=item)


class Index:
    """The record, with the ledgers as their first readable replicas hold them."""

    def __init__(self, record):
        self.skew, self.cheats = 0, []  # How wrong a sound clock was made, and the connectors that we played ourselves.
        self.alarms, self.garbled, self.distance = {}, [], 0
        self.tapped, self.locks = False, []  # Whether we could see `Lock`s, and the deadlines of those that we saw.
        self.slices = 0  # Only a record that is cut into slices has the books of just some accounts.
        self.__dict__.update(record)
        self.ledgers = {l["id"]: l for l in self.network["ledgers"]}
        self.connectors = {c["id"]: c for c in self.network["connectors"]}
        self.members = {m["name"]: m for m in self.directory["members"]}
        self.worst = {l["id"]: 1000 * sum(v for k, v in l.items() if k.endswith("_ms")) for l in self.directory["ledgers"]}
        self.ledger_bounds = {l["id"]: (1000 * l["message_ms"], 1000 * l["commit_ms"]) for l in self.directory["ledgers"]}
        self.downtime = 1000 * self.network["bounds"]["down_ms"] + SECOND
        self.final = {id: next(x for name, x in self.replicas.items() if x and name.startswith(id + "/")) for id in self.ledgers}
        self.committees = {id: c["committee"] for x in self.final.values() for id, c in x["charters"].items()}
        self.slots = {id: e | dict(ledger=l) for l, x in self.final.items() for id, e in x["escrows"].items()}
        self.escrows = [e for e in self.slots.values() if e["state"] != "voided"]
        by_key = {wire.onward_key(e): e for e in self.escrows if e["payee"] in self.connectors}
        self.incoming = {e["id"]: by_key.get(e["key"]) for e in self.escrows if e["payer"] in self.connectors}  # None if it never came.
        self.onward = {into["id"]: self.slots[id] for id, into in self.incoming.items() if into}
        self.first_seen = {e["id"]: e["got"] for e in reversed(self.shown)}
        self.outages = {id: self.troubles(lambda m, f: m["role"] == "ledger" and m["ledger"] == id) for id in self.ledgers}
        self.hops, self.last = collections.defaultdict(list), {}
        for e in self.escrows:
            e["payment"] = wire.payment_id(e["terms"])
            self.hops[e["payment"]].append(e)
            if e["payee"] not in self.connectors:
                self.last[e["payment"]] = e
        self.attempts = {}  # By key: the sender's slots, in order.
        for key, order in self.orders.items():
            (ledger, payer), digest, slots = order["versions"][0]["sender"].split(":"), wire.slot_key(key), []
            while e := self.slots.get(wire.escrow_id(ledger, payer, digest, wire.slot_time(key), len(slots))):
                slots.append(e)
            self.attempts[key] = slots
        self.pays, self.batched, self.answers, self.choices, self.due, self.keys = (collections.defaultdict(list) for _ in range(6))
        for key, order in self.orders.items():
            self.keys[micros(order["versions"][0]["deadline"])].append(key)
        for e in self.escrows:
            self.due[e["terms"]["deadline"]].append(e)
        for c in (c for call in self.calls for c in (items(call) if call["kind"] == "batch" else [call])):
            if c["kind"] in ("pay", "order"):
                (self.pays if c["kind"] == "pay" else self.batched)[c["body"]["key"]].append(c)
            elif c["kind"] in ("accept", "decline"):
                self.answers[c["kind"], c["offer"]].append(c)
            elif c["kind"] == "choose":
                self.choices[c["account"]].append(c)
        self.said = {}  # By key: the first word that an order ended unpaid.
        for p, _, _ in self.views():
            if not p.get("incoming") and p["state"] in ("refused", "refunded"):
                self.said.setdefault(p.get("key"), p["state"])

    def views(self):
        """Every payment that a customer was shown: when, and by what."""
        for e in self.events:
            yield e["payment"], e["got"], "event"
        for c in self.calls:
            if c["status"] == 200 and c["kind"] in ("pay", "read", "wait"):
                yield c["answer"], c["got"], c["kind"]
            elif c["status"] == 200 and c["kind"] == "history":
                yield from ((e["payment"], c["got"], "history") for e in c["answer"].get("events") or [])

    def outcome(self, key):
        """A void alone is a refusal, unless the wallet said that others may have locked money. `refused_locks_nothing` judges that."""
        states = [e["state"] for e in self.attempts[key]]
        return "paid" if "executed" in states else {("voided",): self.said.get(key, "refused"), ("refunded", "voided"): "refunded"}.get(
            tuple(states[-2:]), "pending" if states else None)

    def locked_for(self, key):
        """Every escrow of an order, even one that its sender never backed. They are known by its deadline, unless another order shares that."""
        deadline = micros(self.orders[key]["versions"][0]["deadline"])
        return self.due[deadline] if len(self.keys[deadline]) == 1 else [e for e in self.attempts[key] if e["state"] != "voided"]

    def line(self, last):
        """The hops that lead to this one, from the sender's, or from one that a cheat made up. None if the line is broken."""
        hops = [last]
        while hops[0]["payer"] in self.connectors:
            into = self.incoming[hops[0]["id"]]
            if not into or into["terms"] != last["terms"]:
                return hops if hops[0]["payer"] in self.cheats else None
            hops.insert(0, into)
        return hops

    def early(self, out):
        """Whether it was prepared before its incoming escrow could have committed, and the news crossed from that ledger to this.

        That compares two logs' times, so a script that sets any clock wrong must say so with `skew`, which leaves only hops that nothing backs."""
        into, seen = self.incoming[out["id"]], self.first_seen.get(out["id"], 2**62)
        doubtful = any(start < seen and end > out["prepared"] for start, end in self.outages[out["ledger"]])  # A log's time may lag then.
        return not into or not self.skew and (seen if doubtful else out["prepared"]) < into["prepared"] + 3 * self.distance

    def maybe_automatic(self, last):
        """Whether its receiver may have been accepting automatically at some time while it was held."""
        choices, end = self.choices[f"{last['ledger']}:{last['payee']}"], max(last["settled"], last["expiry"], last["terms"]["deadline"])
        off = max((c["sent"] for c in choices if not c["body"] and c["status"] == 200 and c["got"] + 2 * self.skew < last["prepared"]), default=0)
        return any(c["body"] and c["sent"] < end and (c["status"] != 200 or c["got"] > off) for c in choices)

    def surely_automatic(self, last):
        """A theft of the wallet's key suspends every choice that was made before the wallet had its new key."""
        choices, wallet = self.choices[f"{last['ledger']}:{last['payee']}"], last["ledger"] + "/wallet"
        thefts = [x["at"] for x in getattr(self, "revoked", []) if x["node"] == wallet and x["at"] < last["terms"]["deadline"]]
        since = max((f["end"] for f in self.faults if f.get("on") == wallet and any(f["start"] <= at <= f["end"] for at in thefts)), default=0)
        return all(c["body"] for c in choices) and any(c["status"] == 200 and since < c["sent"] and c["got"] + SECOND < last["prepared"] for c in choices)

    def versions(self, key):
        """The orders that the key may have been used for."""
        return [c["body"] for c in self.pays[key] if c["status"] == 200][:1] or self.orders[key]["versions"]

    def troubles(self, matters):
        return sorted((f["start"], f["end"]) for f in self.faults if any(matters(self.members[n], f) for n in f["nodes"]))

    def beside(self, ledger):
        """This ledger, and those that a connector trades it with."""
        return {ledger} | {p["to"] for c in self.connectors.values() for p in c["pairs"] if p["from"] == ledger}

    def timelines(self):
        """By (ledger, account): (time, available, held) after each change, replayed from genesis."""
        changes = collections.defaultdict(list)
        for e in self.escrows:
            payer, amount, turn = (e["ledger"], e["payer"]), e["amount"], 2 * (e["settled"] == e["prepared"])
            changes[payer].append((e["prepared"], 1, -amount, amount))
            if e["state"] != "prepared":
                changes[payer].append((e["settled"], turn, 0, -amount))
                changes[(e["ledger"], e["payee"]) if e["state"] == "executed" else payer].append((e["settled"], turn, amount, 0))
        lines = {(id, str(i)): [(0, l["balance"], 0)] for id, l in self.ledgers.items() for i in range(l["customers"])}
        lines |= {(l, id): [(0, money, 0)] for id, c in self.connectors.items() for l, money in c["accounts"].items() if l in self.ledgers}
        for account, line in lines.items():
            for at, _, available, held in sorted(changes[account]):
                line.append((at, line[-1][1] + available, line[-1][2] + held))
        return lines
