"""The record of a run, indexed for the checks. Times are microseconds since 1970."""

import collections

import wire

SECOND = 1_000_000


class Index:
    """The record, with the ledgers as their first readable replicas hold them."""

    def __init__(self, record):
        self.__dict__.update(record)
        self.ledgers = {l["id"]: l for l in self.network["ledgers"]}
        self.connectors = {c["id"]: c for c in self.network["connectors"]}
        self.members = {m["name"]: m for m in self.directory["members"]}
        self.worst = {l["id"]: 1000 * sum(v for k, v in l.items() if k.endswith("_ms")) for l in self.directory["ledgers"]}
        self.downtime = 1000 * self.network["bounds"]["down_ms"] + SECOND
        self.final = {id: next(x for name, x in self.replicas.items() if x and name.startswith(id + "/")) for id in self.ledgers}
        self.committees = {id: c for x in self.final.values() for id, c in x["committees"].items()}
        self.slots = {id: e | dict(ledger=l) for l, x in self.final.items() for id, e in x["escrows"].items()}
        self.escrows = [e for e in self.slots.values() if e["state"] != "voided"]
        self.onward = {e["key"]: e for e in self.escrows if e["payer"] in self.connectors}
        self.hops, self.last = collections.defaultdict(list), {}
        for e in self.escrows:
            e["payment"] = wire.payment_id(e["terms"])
            self.hops[e["payment"]].append(e)
            if e["payee"] not in self.connectors:
                self.last[e["payment"]] = e
        self.attempts = {}  # By key: the sender's slots, in order.
        for key, order in self.orders.items():
            (ledger, payer), digest, slots = order["versions"][0]["sender"].split(":"), wire.slot_key(key), []
            while e := self.slots.get(wire.escrow_id(ledger, payer, digest, len(slots))):
                slots.append(e)
            self.attempts[key] = slots
        self.pays, self.answers = collections.defaultdict(list), collections.defaultdict(list)
        for c in self.calls:
            if c["kind"] == "pay":
                self.pays[c["body"]["key"]].append(c)
            elif c["kind"] in ("accept", "decline"):
                self.answers[c["kind"], c["offer"]].append(c)
            elif c["kind"] == "batch":
                for kind in ("accept", "decline"):
                    for i, id in enumerate(c["body"].get(kind, [])):
                        refused = c["status"] == 200 and str(i) in (c["answer"].get(kind) or {})
                        self.answers[kind, id].append(c | dict(status=422) if refused else c)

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
        states = [e["state"] for e in self.attempts[key]]
        return "paid" if "executed" in states else {("voided",): "refused", ("refunded", "voided"): "refunded"}.get(
            tuple(states[-2:]), "pending" if states else None)

    def versions(self, key):
        """The orders that the key may have been used for."""
        return [c["body"] for c in self.pays[key] if c["status"] == 200][:1] or self.orders[key]["versions"]

    def troubles(self, matters):
        return sorted((f["start"], f["end"]) for f in self.faults if any(matters(self.members[n], f) for n in f["nodes"]))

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
        lines |= {(l, id): [(0, money, 0)] for id, c in self.connectors.items() for l, money in c["accounts"].items()}
        for account, line in lines.items():
            for at, _, available, held in sorted(changes[account]):
                line.append((at, line[-1][1] + available, line[-1][2] + held))
        return lines
