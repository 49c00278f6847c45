"""The checks of setbacks.py, and a lie for each. Whatever no restore touched must pass all of operate.py's checks as well."""

import collections
import contextlib
import json
from collections.abc import Callable, Iterator
from typing import Any

import doctor
import operate
import promises as P
import wire
from customers import FINAL, micros
from record import SECOND, Index, items
from sessions import FIRST, Json

Breaches = Iterator[tuple[str, Any]]
RETURN = 2 * SECOND  # From the start of one of two survivors until the ledger serves.
ORDINARY = operate.judge


def aside(account: str) -> bool:
    """Whether it is one of the accounts that sessions use."""
    number = account.rpartition(":")[2]
    return number.isdigit() and int(number) >= FIRST


def parse(text: str) -> Json:
    with contextlib.suppress(ValueError):
        return dict(json.loads(text))
    return {}


def payable(entry: Json) -> bool:
    return not entry.get("closed") and entry.get("kind") not in ("surplus", "untraced", "in_doubt")


def in_doubt(entry: Json) -> bool:
    return not entry.get("closed") and entry.get("kind") == "in_doubt"


def trading(record: Json, ledgers: list[str]) -> set[str]:
    return {c["id"] for c in record["network"]["connectors"] if set(c["accounts"]) & set(ledgers)}


def crossed(r: Any, p: Json, before: str = "") -> set[str]:
    """The ledgers from a payment's sender to its receiver. The network is a tree."""
    here, there = p["sender"].split(":")[0], p["receiver"].split(":")[0]
    if here == there:
        return {here}
    onward = [crossed(r, p | dict(sender=id), here) for id in r.beside(here) - {here, before}]
    return next((way | {here} for way in onward if way), set())


def without(record: Json, dropped: Callable[[Json], bool], keys: frozenset[str] = frozenset()) -> Json:
    """The record as if these escrows and orders had never been, nor the accounts of sessions and operators."""
    replicas: Json = {}
    gone = {id for x in record["replicas"].values() if x for id, e in x["escrows"].items() if e["state"] != "voided" and dropped(e)}
    for name, x in record["replicas"].items():
        replicas[name] = x and x | dict(escrows={id: e for id, e in x["escrows"].items() if id not in gone}, balances={a: list(m) for a, m in x["balances"].items()})
        for e in (x["escrows"][id] for id in gone & x["escrows"].keys()) if x else ():
            balances = replicas[name]["balances"]
            for account, part, sign in dict(executed=[(e["payer"], 0, 1), (e["payee"], 0, -1)], prepared=[(e["payer"], 0, 1), (e["payer"], 1, -1)]).get(e["state"], []):
                if account in balances:
                    balances[account][part] += sign * e["amount"]
    return record | dict(replicas=replicas, shown=[e for e in record["shown"] if e["id"] not in gone], orders={k: o for k, o in record["orders"].items() if k not in keys})


def unheard(record: Json, hidden: Callable[[Json], bool], keys: frozenset[str] = frozenset()) -> Json:
    """The record without what customers were told of these payments, and the calls for these keys."""
    def page(c: Json) -> Json:
        return c | dict(answer=dict(events=[e for e in c["answer"].get("events") or [] if not hidden(e["payment"])])) if c["kind"] == "history" and c["status"] == 200 else c

    calls = (c | dict(by=call["by"]) for call in record["calls"] for c in (items(call) if call["kind"] == "batch" else [call]))
    return record | {part: [e for e in record[part] if not hidden(e["payment"])] for part in ("events", "hooks")} | dict(
        calls=[page(c) for c in calls if (c["body"]["key"] if c["kind"] in ("pay", "order") else c.get("key")) not in keys])


# Wallets.

def ended_stays_ended(r: Any) -> Breaches:
    """What was revoked, withdrawn, closed or used up never works again. A deposed process need not answer."""
    for s in r.sessions:
        for t in (t for t in s["tries"] if not t["wanted"]):
            if t["worked"]:
                yield "came back to life", (s["fault"], s["ledger"], t)
            elif t["worked"] is None and not t["deposed"]:
                yield "no answer", (s["fault"], s["ledger"], t)


def confirmed_stays_confirmed(r: Any) -> Breaches:
    yield from (("lost", (s["fault"], s["ledger"], t)) for s in r.sessions for t in s["tries"] if t["wanted"] and not t["worked"])


def limits_hold(r: Any) -> Breaches:
    """By the ledgers, whatever the wallets answered."""
    moved: collections.Counter[tuple[str, str]] = collections.Counter()
    for e in (e for e in r.escrows if e["state"] == "executed"):
        moved["spends", f"{e['ledger']}:{e['payer']}"] += e["amount"]
        moved["takes", f"{e['ledger']}:{e['payee']}"] += e["amount"]
    for s in (s for s in r.sessions if s["armed"]):
        for side, kind in dict(spends="a grant spent too much", takes="a bill was overpaid, or an offer taken unasked").items():
            yield from ((kind, (s["fault"], account, most, moved[side, account])) for account, most in s[side].items() if moved[side, account] > most)


def faults_were_tried(r: Any) -> Breaches:
    """A run in which the sessions did not get as far as their faults shows nothing."""
    tried = {s["fault"] for s in r.sessions if s["tries"]} | {"gone" for _ in r.restarts}
    yield from (("never with a whole session", (kind, [s.get("unfinished") for s in r.sessions])) for kind in set(r.kinds) - tried)


def answers_outlive_the_disk(r: Any) -> Breaches:
    """An accept that only the ledger heard of is paid, if the wallet is back in time. `declines_stand` judges the declines."""
    for a in r.answered:
        last = r.last.get(a["offer"])
        if a["listed"] or not last:
            yield "offered again", a
        elif a["how"] == "accept" and last["state"] != "executed" and a["back"] + P.TIMELY < last["terms"]["deadline"]:
            outages = r.troubles(lambda m, f: f["severe"])
            if last["terms"]["mode"] == "atomic" or not P.covered(outages, a["got"], last["terms"]["deadline"]):
                yield "accepted, and not paid", a


def old_twin_exits(r: Any) -> Breaches:
    yield from (("not with status 3", t) for t in r.twins if t["status"] != 3)


# Ledgers.

def never_back_unannounced(r: Any) -> Breaches:
    for s in r.silences:
        if not all(s["said"] + s["logged"]):
            yield "did not stop and say why", s
        for c in r.calls:
            if c["kind"] == "balance" and c["status"] == 200 and c["account"].startswith(s["ledger"] + ":") and s["start"] < c["sent"] and c["got"] < s["end"]:
                yield "served from the wrong disks", c


def outlives_a_replica(r: Any) -> Breaches:
    for x in r.restarts:
        if x["of"] == 3 and x["served"] > RETURN:
            yield "slow to serve after a survivor's return", x
        if x["of"] == 5 and x["longest"] > r.worst[x["node"].split("/")[0]]:
            yield "a restart cost more than a failover", x


def reconciles(r: Any) -> Breaches:
    for x in r.restores:
        if not x["finished"] or any(payable(b) or in_doubt(b) for report in x["report"].values() for b in report["breaks"]):
            yield "never finished, or left a break that money should mend", x


def breaks(r: Any) -> list[Json]:
    """A ledger's report repeats the closed breaks of its earlier restores. Only a line that has not changed at all is taken for such a repeat."""
    found: list[Json] = []
    for x in r.restores:
        found += [line for id, report in x["report"].items() for b in report.get("breaks") or [] if (line := b | dict(ledger=id)) not in found]
    return found


def may_be_gone(r: Any, p: Json, got: int) -> bool:
    """Whether it was told in the lost window of a restore that took all its ledgers. Answers still on their way at the stop count too."""
    return any(x["copied"] < got < x["started"] + SECOND and (crossed(r, p) <= set(x["ledgers"]) or took_every_signature(r, x, p, got)) for x in r.restores)


def took_every_signature(r: Any, restore: Json, p: Json, got: int) -> bool:
    """Open bug 2991: a universal payment's last ledger and its wallet died together, and the spare signature was still on the wire, or its origin failed too."""
    home, origin = p["receiver"].split(":")[0], p["sender"].split(":")[0] + "/wallet"
    on_the_wire = restore["stopping"] - r.ledger_bounds[home][0] < got
    if not (on_the_wire or restore["stopping"] - P.TIMELY < got and P.covered(r.troubles(lambda m, _: m["name"] == origin), got, restore["opened"])):
        return False
    together = home in restore["ledgers"] and home + "/wallet" in restore["forgetful"]
    return bool(together and p.get("incoming") and p.get("mode") == "universal" and all(e["state"] != "executed" for e in r.hops.get(p["id"], [])))


def paid_stays_paid(r: Any) -> Breaches:
    """A payment that either end was told of as paid has executed on every hop, and every later final answer for its key says the same."""
    first: dict[Any, tuple[Json, int]] = {}
    for p, got, _ in sorted(r.views(), key=lambda view: view[1]):
        if p["state"] == "paid" and "mode" in p and not p["sender"].endswith((":suspense", ":mint")):
            first.setdefault((p["id"], bool(p.get("incoming"))), (p, got))
    for (id, incoming), (p, got) in first.items():
        if may_be_gone(r, p, got):
            continue
        last = r.last.get(id)
        line = last and r.line(last)
        if not last or (last["state"], f"{last['ledger']}:{last['payee']}", last["amount"]) != ("executed", p["receiver"], p["amount"]):
            yield "the receiver is not paid", (got, p | dict(receipt=None))
        elif (not incoming or p["mode"] == "atomic") and not (line and all(e["state"] == "executed" for e in line)):
            yield "a hop is not paid", (got, p | dict(receipt=None))
        for c in r.pays[p["key"]] if not incoming else ():
            if c["sent"] > got and c["status"] == 200:
                a, wallet = c["answer"], r.members[p["receiver"].split(":")[0] + "/wallet"]["identity"]
                if a["state"] == "pending" and a.get("id", id) == id and any(p["sender"].split(":")[0] in x["ledgers"] and x["stopped"] < c["got"] and c["sent"] < x["opened"] for x in r.restores):
                    continue  # An order waits while its ledger reconciles.
                if (a["state"], a.get("id")) != ("paid", id):
                    yield "a repeat got another answer", (got, id, c)
                elif not (a.get("receipt") and wire.valid_receipt(a["receipt"], wallet) and wire.payment_id(a["receipt"]["terms"]) == id
                          and a["receipt"]["details"] == p.get("receipt", a["receipt"])["details"]):
                    yield "a repeat got no receipt, or another", (got, id, c)


def told_as_before(r: Any) -> Breaches:
    """A payment that is put back is told as that payment. Whoever was told that it was paid is not told otherwise meanwhile."""
    paid: dict[Any, int] = {}
    for p, got, _ in sorted(r.views(), key=lambda view: view[1]):
        side = p.get("id"), bool(p.get("incoming"))
        if p["sender"].split(":")[1] in r.connectors:
            yield "a hop was told as a plain transfer", (got, p)
        elif p["state"] == "paid" and not may_be_gone(r, p, got):
            paid.setdefault(side, got)
        elif p["state"] in ("refunded", "refused") and side in paid:
            yield "paid, and then not", (paid[side], got, p)


def unpaid_stays_unpaid(r: Any) -> Breaches:
    """A sender that was told that a payment came back is not charged for that same payment."""
    for p, got, _ in r.views():
        if not p.get("incoming") and p["state"] in ("refunded", "refused") and not may_be_gone(r, p, got):
            if any(e["state"] == "executed" and e["payer"] not in r.connectors for e in r.hops.get(p.get("id"), [])):
                yield "charged after all", (got, p)


def unpaid_ends_alike(r: Any) -> Breaches:
    """`refused` and `refunded` change places only if the sender's ledger lost the first word. That is open bug 2763."""
    said: dict[str, tuple[str, int]] = {}
    for p, got, _ in sorted(r.views(), key=lambda view: view[1]):
        if p.get("incoming") or p["state"] not in ("refused", "refunded") or p.get("key") not in r.orders:
            continue
        before, since = said.setdefault(p["key"], (p["state"], got))
        if before == p["state"]:
            continue
        said[p["key"]] = p["state"], got
        lost = next((x for x in r.restores if p["sender"].split(":")[0] in x["ledgers"] and x["copied"] < since < x["started"] + SECOND), None)
        if not lost:
            yield "changed, though nothing was lost", (since, got, p)
        elif before == "refunded" and (r.attempts[p["key"]][0]["time"] or micros(r.orders[p["key"]]["versions"][0]["deadline"]) < lost["stopped"]):
            yield "refunded, and then refused, though it dates from before the restore", (since, got, p)


def story(r: Any, key: str) -> str:
    """An order, the restores, and every slot and escrow that is taken for the order's. Times are in seconds from its deadline."""
    order = r.orders[key]["versions"][0]

    def at(time: int) -> str:
        return f"{(time - micros(order['deadline'])) / SECOND:+.3f}"

    own = {e["id"]: f"attempt {i}" for i, e in enumerate(r.attempts[key])}
    lines = [f"{key}: {order['amount']} from {order['sender']} to {order['receiver']}, sent at {[at(c['sent']) for c in r.pays[key] + r.batched[key]]}"]
    lines += [f"{x['ledgers']} " + ", ".join(f"{step} {at(x[step])}" for step in ("copied", "stopped", "started", "opened", "settled")) for x in r.restores]
    for e in sorted({e["id"]: e for e in r.attempts[key] + r.locked_for(key)}.values(), key=lambda e: (e.get("payment", ""), e["prepared"])):
        lines.append(f"{e.get('payment', '')[:8]} {e['terms']['mode']} {e['ledger']}:{e['payer']} to {e['payee']} {e['amount']}, "
                     f"prepared {at(e['prepared'])}, {e['state']} {at(e['settled'])} {own.get(e['id'], '')}")
    return "\n           ".join(lines)


def paid_once(r: Any) -> Breaches:
    """An order is known by its deadline, which a wallet may have chosen for a session's payment too. So the sessions' accounts do not count.

    A second payout is allowed only at a connector's expense, which `breaks_match_accounts` judges."""
    for key in r.orders:
        executed = [e for e in r.locked_for(key) if e["state"] == "executed"]
        for end, kind in dict(payer="the sender was charged twice", payee="the receiver was paid twice").items():
            if sum(e[end] not in r.connectors and not aside(e[end]) for e in executed) > 1:
                yield kind, story(r, key)


def claimed_in_time(r: Any) -> Breaches:
    """If a receiver was paid, a sender's escrow that outlives the restore is claimed. Else the operator pays for what the sender got free."""
    for id, hops in r.hops.items():
        first = next((e for e in hops if e["payer"] not in r.connectors), None)
        if first and first["state"] == "refunded" and r.last.get(id, first)["state"] == "executed":
            away = r.troubles(lambda m, f, ledger=first["ledger"]: m.get("ledger") == ledger and f["do"] != "copy")
            if any(first["prepared"] < x["stopped"] < first["settled"] and x["opened"] + P.TIMELY < first["expiry"] for x in r.restores) and not P.covered(away, first["prepared"], first["settled"]):
                yield "handed back, though it had arrived", first


def breaks_match_accounts(r: Any) -> Breaches:
    """Each connector is whole, if need be from a suspense account, and the report lists that and nothing else."""
    listed = {(b["payment"], b["payee"]): b for b in breaks(r) if b["kind"] in ("unpaid", "stranded") and b.get("from_suspense")}
    surpluses = {b["payment"] for b in breaks(r) if b["kind"] == "surplus"}
    for id, into in r.incoming.items():
        out = r.slots[id]
        if out["state"] == "executed" and not (into and into["state"] == "executed"):
            b = listed.pop((out["payment"], out["payer"]), None)
            if not b:
                yield "a connector is out of pocket", (into and into | dict(proof=None), out | dict(proof=None))
            elif b["from_suspense"] not in ([out["amount"]] if b["ledger"] == out["ledger"] else [into["amount"]] if into else range(out["amount"] * 9 // 10, out["amount"] * 11 // 10 + 9)):
                yield "made good with the wrong amount", (b, into, out)
    yield from (("paid for a break that the accounts lack", b) for b in listed.values())
    kept = {e["payment"] for e in r.escrows if e["state"] == "executed" and e["payee"] in r.connectors and r.onward.get(e["id"], {}).get("state") != "executed"}
    yield from (("a connector keeps money, and no break says so", id) for id in kept - surpluses)
    yield from (("a surplus that the accounts lack", id) for id in surpluses - kept)
    unlisted = collections.Counter(r.suspense)
    for b in breaks(r):
        unlisted[f"{b['ledger']}:{b['payer' if b['kind'] == 'blocked' else 'payee']}"] -= b.get("from_suspense", 0)
    yield from (("the suspense account differs from the report", x) for x in unlisted.items() if x[1])


def balances_add_up(r: Any) -> Breaches:
    """A reinstated escrow does not say when it took its money, so only the last balances are judged."""
    yield from (breach for breach in P.money_conserved(r) if breach[0] != "overdrawn")


def proved(r: Any) -> Breaches:
    """Only a hop that was put back may execute after its expiry."""
    back = {e["id"] for e in revived(r)}
    yield from ((kind, e) for kind, e in P.settled_by_proof(r) if kind != "executed after expiry" or e["id"] not in back)


def nothing_left_held(r: Any) -> Breaches:
    yield from (("held", e) for e in r.escrows if e["state"] == "prepared")


def outcomes_delivered(r: Any) -> Breaches:
    """A payment that is put back keeps its ID. An order with no hop left is forgotten, so its repeat is another payment."""
    yield from (breach for breach in operate.webhooks_arrive(r) if breach[0] != "one event under two IDs")
    ids = collections.defaultdict(set)
    for h in r.hooks:
        if h["payment"]["state"] == "paid":
            ids[h["type"], h["payment"]["id"]].add(h["id"])
    yield from (("one payment under two IDs", x) for x in ids.items() if len(x[1]) > 1)


CHECKS = [ended_stays_ended, confirmed_stays_confirmed, limits_hold, faults_were_tried, answers_outlive_the_disk, old_twin_exits, never_back_unannounced, outlives_a_replica]
AFTER_RESTORES = [reconciles, paid_stays_paid, told_as_before, unpaid_stays_unpaid, unpaid_ends_alike, paid_once, claimed_in_time, breaks_match_accounts,
                  balances_add_up, nothing_left_held, proved, P.one_outcome]
OF_CUSTOMERS = [P.streams_complete, P.books_agree, outcomes_delivered]  # After restores, on every order, touched or not.


def lies(r: Any) -> Iterator[Any]:
    """As doctor.py's. The small tables are made up, since a run need not have every kind of fault."""
    session = next(s for s in r.sessions if s["armed"] and s["tries"]) if r.sessions else None
    paid, top = doctor.escrow(r, "atomic", "executed", lambda e: e["payee"] not in r.connectors), r.__dict__
    balance = doctor.call(r, "balance")
    if session:
        ended, kept = (next(t for t in session["tries"] if t["wanted"] == wanted and not t["deposed"]) for wanted in (False, True))
        yield ended_stays_ended, "came back to life", (ended, dict(worked=True))
        yield ended_stays_ended, "no answer", (ended, dict(worked=None))
        yield confirmed_stays_confirmed, "lost", (kept, dict(worked=False))
        yield limits_hold, "a grant spent too much", (session["spends"], {account: most // 2 for account, most in session["spends"].items()})
        yield limits_hold, "a bill was overpaid, or an offer taken unasked", (session["takes"], {account: max(most - 1, 0) for account, most in session["takes"].items()})
    yield faults_were_tried, "never with a whole session", (top, dict(sessions=[], restarts=[]))
    answered = dict(offer=paid["payment"], how="accept", listed=False, got=0, back=0)
    yield answers_outlive_the_disk, "offered again", (top, dict(answered=[answered | dict(listed=True)]))
    yield answers_outlive_the_disk, "accepted, and not paid", (top, dict(answered=[answered])), (paid, dict(state="refunded"))
    yield old_twin_exits, "not with status 3", (top, dict(twins=[dict(status=None)]))
    silence = dict(ledger=balance["account"].split(":")[0], said=[True], logged=[True], start=0, end=0)
    yield never_back_unannounced, "did not stop and say why", (top, dict(silences=[silence | dict(said=[True, False])]))
    yield never_back_unannounced, "served from the wrong disks", (top, dict(silences=[silence | dict(end=balance["got"] + 1)]))
    yield outlives_a_replica, "slow to serve after a survivor's return", (top, dict(restarts=[dict(node="A/0", of=3, served=RETURN + 1)]))
    yield outlives_a_replica, "a restart cost more than a failover", (top, dict(restarts=[dict(node="B/0", of=5, longest=r.worst["B"] + 1)]))


def revived(r: Any) -> list[Json]:
    """The hops that a restore lost, and that came back."""
    return [e for e in r.escrows if e["state"] == "executed" and any(e["ledger"] in x["ledgers"] and e["prepared"] < x["started"] - SECOND < e["settled"] for x in r.restores)]


def restore_lies(r: Any) -> Iterator[Any]:
    """They are told of a payment that a restore lost a hop of, and that was repeated afterwards."""
    back, top = {e["payment"] for e in revived(r)}, r.__dict__
    told = {e["payment"]["id"]: e for e in reversed(r.events) if e["payment"]["state"] == "paid" and not e["payment"].get("incoming")}
    repeat = next(c for c in r.calls if c["kind"] == "pay" and c["status"] == 200 and c["answer"]["state"] == "paid" and c["answer"]["id"] in back & told.keys()
                  and told[c["answer"]["id"]]["got"] < c["sent"] and not any(crossed(r, c["answer"]) <= set(x["ledgers"]) for x in r.restores))
    id, answer = repeat["answer"]["id"], repeat["answer"]
    first, *_, last = r.line(r.last[id])
    out, report = r.onward[first["id"]], next(iter(r.restores[0]["report"].values()))
    entry = dict(kind="stranded", payment=id, payee=out["payer"], from_suspense=1, closed=True)
    yield reconciles, "never finished, or left a break that money should mend", (report, dict(breaks=[dict(kind="unpaid")]))
    yield reconciles, "never finished, or left a break that money should mend", (report, dict(breaks=[dict(kind="in_doubt")]))
    yield paid_stays_paid, "the receiver is not paid", (last, dict(state="refunded"))
    yield paid_stays_paid, "a hop is not paid", (first, dict(state="refunded"))
    yield paid_stays_paid, "a repeat got another answer", (answer, dict(state="refused"))
    yield paid_stays_paid, "a repeat got no receipt, or another", (answer, dict(receipt=None))
    yield told_as_before, "a hop was told as a plain transfer", (answer, dict(sender=f"{out['ledger']}:{out['payer']}"))
    yield told_as_before, "paid, and then not", (answer, dict(state="refunded"))
    yield unpaid_stays_unpaid, "charged after all", (told[id]["payment"], dict(state="refunded"))
    restore = r.restores[0]
    early = next(e["payment"] for e in told.values() if e["payment"]["key"] in r.orders and r.attempts[e["payment"]["key"]][0]["time"]) | dict(sender=restore["ledgers"][0] + ":0")
    for since, kind in {0: "changed, though nothing was lost", restore["stopped"]: "refunded, and then refused, though it dates from before the restore"}.items():
        yield unpaid_ends_alike, kind, (top, dict(events=[dict(payment=early | dict(state=state), got=since + i) for i, state in enumerate(["refunded", "refused"])]))
    yield paid_once, "the sender was charged twice", (r.due, {first["terms"]["deadline"]: [first, first]})
    yield paid_once, "the receiver was paid twice", (r.due, {first["terms"]["deadline"]: [last, last]})
    yield claimed_in_time, "handed back, though it had arrived", (first, dict(state="refunded", prepared=0, settled=2**61, expiry=2**62)), (top, dict(faults=[]))
    yield breaks_match_accounts, "a connector is out of pocket", (first, dict(state="refunded"))
    yield breaks_match_accounts, "made good with the wrong amount", (first, dict(state="refunded")), (report, dict(breaks=[entry | dict(from_suspense=10 * first["amount"])]))
    yield breaks_match_accounts, "paid for a break that the accounts lack", (report, dict(breaks=[entry]))
    yield breaks_match_accounts, "a connector keeps money, and no break says so", (out, dict(state="refunded"))
    yield breaks_match_accounts, "a surplus that the accounts lack", (report, dict(breaks=[entry | dict(kind="surplus")]))
    yield breaks_match_accounts, "the suspense account differs from the report", (top, dict(suspense={**r.suspense, "A:0": r.suspense["A:0"] + 1}))
    yield balances_add_up, "balance is not the sum of its escrows", (last, dict(amount=last["amount"] + 1))
    late = doctor.escrow(r, "universal", "executed", lambda e: e["payment"] not in back)
    yield proved, "executed after expiry", (late, dict(expiry=late["settled"]))
    yield nothing_left_held, "held", (last, dict(state="prepared"))
    hook = next(h for h in r.hooks if h["payment"]["state"] == "paid")
    yield outcomes_delivered, "one payment under two IDs", (top, dict(hooks=[hook, hook | dict(id="")]))
    yield outcomes_delivered, "never delivered", (top, dict(hooks=[]))


def touched(r: Any) -> frozenset[str]:
    """The orders that crossed a restored ledger, and were under way at some time from its backup until it had reconciled."""
    ended = {p.get("key"): got for p, got, _ in sorted(r.views(), key=lambda view: -view[1]) if p["state"] in FINAL and not p.get("incoming")}
    keys = set()
    for key, order in r.orders.items():
        sent = min((c["sent"] for c in r.pays[key] + r.batched[key]), default=0)
        end = max([ended.get(key, 2**62)] + [e["settled"] for e in r.locked_for(key)])
        if any(crossed(r, order["versions"][0]) & set(x["ledgers"]) and sent < x["settled"] and end > x["copied"] for x in r.restores):
            keys.add(key)
    return frozenset(keys)


def judge(record: Json) -> bool:
    restored = {id for x in record["restores"] for id in x["ledgers"]}
    record["suspense"] = collections.Counter()  # What each account has had from one, less what it gave back.
    for id in restored:
        for e in next(x for name, x in record["replicas"].items() if x and name.startswith(id + "/"))["escrows"].values():
            if e["state"] == "executed" and "suspense" in (e["payer"], e["payee"]) and e["payer"] != "mint":
                record["suspense"].update({f"{id}:{e['payee']}": e["amount"]} if e["payer"] == "suspense" else {f"{id}:{e['payer']}": -e["amount"]})
    record = without(record, lambda e: "suspense" in (e["payer"], e["payee"]))
    for x in filter(None, record["replicas"].values()):
        x["balances"].pop("mint", None)
    whole = Index(record)
    checks = CHECKS + AFTER_RESTORES * bool(restored)
    found = P.breaches(whole, checks)
    told = [x for some in [lies] + [restore_lies] * bool(restored) for x in doctor.tell(whole, some)]

    theirs = {e["terms"]["deadline"] for e in whole.escrows if aside(e["payer"]) or aside(e["payee"])}
    theirs |= {micros(p["deadline"]) for p, _, _ in whole.views() if aside(p["sender"]) and "deadline" in p}
    transferors = {"suspense", *whole.connectors} if restored else set()  # `told_as_before` has judged those of connectors.
    ordered = {e["payment"] for slots in whole.attempts.values() for e in slots if "payment" in e}  # An order may have a deadline of theirs.
    rest = without(record, lambda e: e["terms"]["deadline"] in theirs and wire.payment_id(e["terms"]) not in ordered)
    rest = unheard(rest, lambda p: aside(p["sender"]) or aside(p["receiver"]) or p["sender"].split(":")[1] in transferors)
    if restored:
        checks += OF_CUSTOMERS
        ordinary = Index(rest)
        # History has the last word on an order that ended unpaid. `unpaid_ends_alike` has judged any change.
        ordinary.said = {p.get("key"): p["state"] for p, _, _ in sorted(ordinary.views(), key=lambda view: view[1]) if not p.get("incoming") and p["state"] in ("refused", "refunded")}
        found |= P.breaches(ordinary, OF_CUSTOMERS)
        keys = touched(whole)
        deadlines = {micros(record["orders"][key]["versions"][0]["deadline"]) for key in keys}
        rest = unheard(without(rest, lambda e: e["terms"]["deadline"] in deadlines, keys), lambda p: (p.get("key") or p.get("memo", "").split(" ")[0]) in keys, keys)
        # These need an account's whole past.
        P.CHECKS[:] = [c for c in P.CHECKS if c not in (P.money_conserved, P.balances_linearizable, P.books_agree, P.busy_only_for_the_busy)]
        roles = collections.Counter("sender's" if e["payer"] not in whole.connectors else "receiver's" if e["payee"] not in whole.connectors else "middle" for e in revived(whole))
        print(f"restores: {[(x['ledgers'], x['outage'], 'silent first' * x['silent']) for x in record['restores']]}; {len(keys)} orders touched; hops put back: {dict(roles)};",
              f"breaks: {dict(collections.Counter(b['kind'] for b in breaks(whole)))}")

    for name in sorted((check.__name__ for check in checks), key=lambda name: name not in dict(found.keys())):  # A log may be cut short, so breaches come first.
        mine = [f"\n         {n} x {kind}, such as {evidence}" for (check, kind), (n, evidence) in found.items() if check == name]
        print("BREACH" if mine else "ok    ", name + "".join(mine))
    print(f"sessions: {sum(bool(s['tries']) for s in whole.sessions)} of {len(whole.sessions)} whole, with {sum(len(s['tries']) for s in whole.sessions)} tries;",
          f"{len(whole.answered)} last answers; restarts, as (replicas, disk, s until served, longest pause):",
          [(x["of"], x["disk"], round(x["served"] / SECOND, 1), round(x["longest"] / SECOND, 1)) for x in whole.restarts])
    caught = doctor.report(told, checks=[])
    return bool(ORDINARY(rest) and caught and not found)
