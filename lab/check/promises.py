"""The promises. Each check takes the indexed record, and yields (kind, evidence) for every breach."""

import bisect
import collections
import csv
import decimal
import io
import itertools

import wire
from customers import DUST, FINAL, micros
from record import SECOND, items

SETTLE = 5 * SECOND   # From a deadline or an expiry until the money is free.
TIMELY = 2 * SECOND   # An acceptance this long before the deadline must count.
PROMPT = 2 * SECOND   # From a deadline until an atomic refund, while the ledger has a leader and messages are quick.
REDIAL = 2 * SECOND   # From the end of a fault until a wallet has its links again.
PARALLEL = 20 * SECOND  # An order with a deadline this near may lock every hop at once, whatever its key.
MAX_LOCK_MS = 120_000  # For an order that names none.
MOST_STALLED = 5  # Seconds for which a stall of the checker may excuse anything.
RESTARTS = ["kill", "hidden", "old", "empty", "corrupt", "blackout"]  # Of run.py's faults.
BUSY_PROBE = "probe-busy"
CHECKS = []


def check(function):
    CHECKS.append(function)
    return function


def possible_modes(network, a, b):
    """Every link has a connector that asks no more than the ledgers beside it, so only the ends matter."""
    x, y = (network["trust"][l["trust"]] for id in (a, b) for l in network["ledgers"] if l["id"] == id)
    return ["universal"] + ["atomic"] * (len(set(x["notaries"]) & set(y["notaries"])) > 3 * max(x["f"], y["f"]))


def covered(spans, start, end):
    total = 0
    for a, b in spans:
        total, start = total + max(0, min(b, end) - max(a, start)), max(start, b)
    return total


def put_off(due, spans):
    for start, end in spans:
        due = max(due, end) if start < due + SETTLE else due
    return due


@check
def one_outcome(r):
    for id, hops in r.hops.items():
        if hops[0]["terms"]["mode"] == "atomic" and {"executed", "refunded"} <= {e["state"] for e in hops}:
            yield "mixed", id


@check
def settled_by_proof(r):
    for e in r.escrows:
        terms, executed = e["terms"], e["state"] == "executed"
        if executed != bool(e["acceptance"]) or executed and not wire.accepted(terms, e["acceptance"]):
            yield "signature", e
        if terms["mode"] == "universal":
            if executed and e["settled"] >= e["expiry"]:
                yield "executed after expiry", e
        elif e["state"] != "prepared" and not wire.certifies(e["proof"], r.committees.get(terms["committee"]), terms, executed):
            yield "certificate", e
    for x in r.final.values():
        yield from (("charter", id) for id, charter in x["charters"].items() if not wire.genuine(charter))


@check
def trusted_committee(r):
    for e in r.escrows:
        for party in (e["payer"], e["payee"]) if e["terms"]["mode"] == "atomic" else ():
            trust = r.network["trust"][r.connectors.get(party, r.ledgers[e["ledger"]])["trust"]]
            members = {m["identity"] for m in r.committees[e["terms"]["committee"]]["members"]}
            if not members <= {r.members[n]["identity"] for n in trust["notaries"]} or len(members) <= 3 * trust["f"]:
                yield "distrusted", (party, e)


def safe_gap(r, into, out):
    """The sum in docs/protocol.md, under "Listings"."""
    (message_in, commit_in), (message_out, _) = r.ledger_bounds[into], r.ledger_bounds[out]
    recovery = 9 * message_out + 7 * message_in + commit_in + 6 * max(message_in, message_out)
    return r.worst[out] + r.downtime + r.worst[into] + recovery


@check
def connectors_whole(r):
    r.excused, backed = 0, set()
    for out in (r.slots[id] for id in r.incoming if r.slots[id]["payer"] not in r.cheats):
        name, into = out["payer"], r.incoming[out["id"]]
        if wire.parallel(out["terms"]) and out["state"] == "refunded" and (not into or into["terms"] != out["terms"] or into["payer"] in r.cheats):
            continue  # It locked early, and had its money back.
        if out["key"] in backed:
            yield "paid twice for one incoming escrow", out
        backed.add(out["key"])
        pair = into and next((p for p in r.connectors[name]["pairs"] if (p["from"], p["to"]) == (into["ledger"], out["ledger"])), None)
        if not pair or into["payee"] != name or into["terms"] != out["terms"] or out["attempt"] or out["time"]:
            yield "no matching incoming escrow", out
            continue
        if into["amount"] < -(-out["amount"] * pair["rate"][0] // pair["rate"][1]) + pair["fee"]:
            yield "under its price", out
        universal = out["terms"]["mode"] == "universal"
        if universal and into["expiry"] - out["expiry"] < safe_gap(r, into["ledger"], out["ledger"]):
            yield "gap too short", out
        if out["state"] == "executed" and into["state"] != "executed":
            # Only faults that outlast its stated downtime excuse this, and an early hand-back never.
            spans = r.troubles(lambda m, f: m["name"] == name or f["severe"] and m["role"] == "ledger" and m["ledger"] in (into["ledger"], out["ledger"]))
            if universal and into["settled"] >= into["expiry"] and covered(spans, out["settled"], into["expiry"]) > r.downtime:
                r.excused += 1
            else:
                yield "lost money", (into, out)
            if out["payment"] not in r.losses_logged[name]:
                yield "loss not logged", (name, out["payment"])


@check
def early_only_with_consent(r):
    """The terms of a payment that executed list each connector that locked early, for the very pair of escrows that it had."""
    for out in (r.slots[id] for id in r.incoming if r.slots[id]["payer"] not in r.cheats):
        if r.early(out) and not (wire.parallel(out["terms"]) and out["terms"]["mode"] == "atomic"):
            yield "locked early without consents", out | dict(proof=None)
    for last in (e for e in r.last.values() if e["state"] == "executed" and wire.parallel(e["terms"])):
        hops = r.line(last) or []
        choices = [[[wire.requirement(r.members[out["payer"]]["signing"], into, out)]] + [[]] * (out["payer"] in r.cheats or not r.early(out))
                   for into, out in zip(hops, hops[1:])]
        if not any(wire.consents(sum(listed, [])) == last["terms"]["consents"] for listed in itertools.product(*choices)):
            yield "executed on other consents", last["payment"]


@check
def offered_only_when_backed(r):
    for p, got, _ in r.views():
        if p["state"] == "offered" and (last := r.last.get(p["id"])):
            if not (hops := r.line(last)) or max(e["prepared"] for e in hops) > got + SECOND * bool(r.skew):
                yield "offered before every hop was locked", (got, p)


@check
def refused_locks_nothing(r):
    """An order that ends in a void alone is `refunded` only if a `Lock` may have left, from this process or an earlier one."""
    restarts = {id: r.troubles(lambda m, f: m["name"] == id + "/wallet") for id in r.ledgers}

    def may_be_a_repeat(o, void):  # Of one that a restore has lost, since its key has no time and its deadline had passed: see bug 2409.
        restored = any(void["ledger"] in x["ledgers"] and x["stopped"] < void["settled"] for x in getattr(r, "restores", ()))
        return restored and not void["time"] and micros(o["deadline"]) < void["settled"] + r.ledger_bounds[void["ledger"]][0]

    for key, slots in r.attempts.items():
        if r.outcome(key) == "refused" and r.locked_for(key):
            yield "refused though money was locked", (key, r.locked_for(key)[0] | dict(proof=None))
        elif r.outcome(key) == "refunded" and len(slots) == 1 and not any(
                o["mode"] != "universal" and not o["receiver"].startswith(slots[0]["ledger"] + ":") or may_be_a_repeat(o, slots[0])
                or any(start < slots[0]["settled"] + SECOND and micros(o["deadline"]) < end + PARALLEL + SECOND for start, end in restarts[slots[0]["ledger"]])
                for o in r.versions(key)):
            yield "refunded though nothing could be locked", r.versions(key)
    if r.tapped:
        yield from answers_match_locks(r)


def answers_match_locks(r):
    """With a tap we need not ask whether a `Lock` could have left. Only one that a fault may have swallowed is taken on trust."""
    locks, r.witnessed = set(r.locks), collections.Counter()
    for key, slots in r.attempts.items():
        deadlines = {micros(o["deadline"]) for o in r.versions(key)}
        if r.outcome(key) == "refused" and any(d in locks and len(r.keys[d]) == 1 for d in deadlines) and len(deadlines) == 1:
            yield "refused though a Lock had left", key
        elif r.outcome(key) == "refunded" and len(slots) == 1:
            ledger, ended = slots[0]["ledger"], slots[0]["settled"] + SECOND
            sent = min(c["sent"] for c in r.pays[key] + r.batched[key])
            earliest = wire.slot_time(key) or min(deadlines) - PARALLEL  # No process can have locked it at once before this.
            restarts = r.troubles(lambda m, f: m["name"] == ledger + "/wallet" and f["do"] in RESTARTS)
            lost = r.troubles(lambda m, f: m["name"] == ledger + "/wallet" or ledger in r.connectors.get(m["name"], {}).get("accounts", ()))
            if deadlines & locks:
                r.witnessed["a Lock"] += 1
            elif any(start < ended and earliest < end + SECOND for start, end in restarts):
                r.witnessed["a restart of the wallet"] += 1
            elif covered(lost, sent, ended):
                r.witnessed["a fault that could swallow a Lock"] += 1
            else:
                yield "refunded though no Lock left", r.versions(key)


@check
def standing_consent(r):
    offered = {e["payment"]["id"] for e in r.events if e["payment"]["state"] == "offered"}
    slow = [(f["start"], f["end"]) for f in r.faults if f["do"] == "slow"]
    for id, last in r.last.items():
        deadline = last["terms"]["deadline"]
        if last["terms"]["prompt"] and id in offered and not r.maybe_automatic(last):
            yield "a customer could delay a prompt payment", id
        if last["state"] == "refunded" and last["settled"] > deadline > last["prepared"] + TIMELY and r.surely_automatic(last) and (hops := r.line(last)):
            parties = {name for e in hops for name in (e["payer"], e["ledger"])}
            spans = r.troubles(lambda m, f: m.get("ledger", m["name"]) in parties or m["role"] == "notary" and f["severe"])
            if not parties.intersection(r.cheats) and max(e["prepared"] for e in hops) + TIMELY < deadline and not covered(sorted(spans + slow), hops[0]["prepared"], deadline):
                yield "left unanswered by an automatic receiver", last | dict(proof=None)


@check
def money_conserved(r):
    lines = r.timelines()
    for (ledger, account), line in lines.items():
        if list(line[-1][1:]) != r.final[ledger]["balances"].get(account, list(line[0][1:])):
            yield "balance is not the sum of its escrows", (ledger, account, line[-1])
        if min(available for _, available, _ in {step[0]: step for step in line}.values()) < 0:
            yield "overdrawn", (ledger, account)
    for ledger, x in r.final.items():
        yield from (("unknown account", (ledger, a)) for a, money in x["balances"].items() if (ledger, a) not in lines and any(money))


@check
def commits_kept(r):
    for name, x in r.replicas.items():
        if not x or any(x[part] != r.final[name.split("/")[0]][part] for part in ("escrows", "balances")):
            yield "replica differs or cannot be read", name
    for shown in r.shown:
        fields = ["payer", "key", "time", "attempt", "payee", "amount", "terms", "expiry", "prepared"]
        fields += ["state", "cursor", "settled", "acceptance"] * (shown["state"] != "prepared")
        if any(shown[f] != r.slots.get(shown["id"], {}).get(f) for f in fields):
            yield "lost or changed", shown


@check
def watch_complete(r):
    shown = {(e["id"], e["state"]) for e in r.shown}
    reached = collections.Counter({e["ledger"]: e["cursor"] for e in sorted(r.shown, key=lambda e: e["cursor"])})
    yield from (("never shown", e) for e in r.slots.values() if e["cursor"] <= reached[e["ledger"]] and (e["id"], e["state"]) not in shown)


@check
def once_per_key(r):
    for key, slots in r.attempts.items():
        if any(a["state"] != "refunded" or b["prepared"] < a["settled"] for a, b in zip(slots, slots[1:])):
            yield "attempt while the last could still charge", key
        if len({str(c["body"]) for c in r.pays[key] if c["status"] == 200}) > 1:
            yield "two orders taken under one key", r.pays[key]
        if len(r.orders[key]["versions"]) == 1 and any(c["status"] == 409 for c in r.pays[key]):
            yield "a plain repeat was called key_reused", key
    ordered = {e["id"] for slots in r.attempts.values() for e in slots}
    yield from (("escrow that nobody ordered", e) for e in r.escrows if not r.keys[e["terms"]["deadline"]] or e["payer"] not in r.connectors and e["id"] not in ordered)


@check
def errors_change_nothing(r):
    for key in r.orders:
        calls = r.pays[key] + r.batched[key]
        if calls and all(c["status"] >= 400 for c in calls) and (r.locked_for(key) or any(e["state"] != "voided" for e in r.attempts[key])):
            yield "money moved though every answer was an error", (key, r.outcome(key), calls[0])
    for id, e in r.last.items():
        if e["state"] == "executed" and (calls := r.answers["accept", id]) and all(c["status"] >= 400 for c in calls) and not r.maybe_automatic(e):
            yield "paid though every accept was refused", calls[0]


@check
def as_ordered(r):
    for key, slots in r.attempts.items():
        for first in (e for e in slots if e["state"] != "voided"):
            terms, last = first["terms"], r.last.get(first["payment"])
            if not any(first["amount"] <= o["max_cost"] and o["mode"] in ("auto", terms["mode"]) and micros(o["deadline"]) == terms["deadline"]
                       and terms["receiver"] == r.members[o["receiver"].split(":")[0] + "/wallet"]["signing"]
                       and (not last or last["payer"] in r.cheats and last["state"] == "refunded"
                            or (f"{last['ledger']}:{last['payee']}", last["amount"]) == (o["receiver"], o["amount"]))
                       for o in r.versions(key)):
                yield "other terms", (r.versions(key), first)
            if last and terms["mode"] == "universal" and last["expiry"] < terms["deadline"]:
                yield "expires before the deadline", last
            if first["state"] == "executed" and not (last and last["state"] == "executed"):
                yield "charged for nothing", key


@check
def lock_limited(r):
    for key, slots in r.attempts.items():
        limit = 1000 * max(o.get("max_lock_ms", MAX_LOCK_MS) for o in r.versions(key))
        for e in slots:
            if e["state"] != "voided" and e["terms"]["mode"] == "universal" and e["expiry"] - e["terms"]["deadline"] > limit:
                yield "locked for longer than ordered", (r.versions(key), e)
        for c in r.pays[key]:
            if c["body"]["mode"] == "atomic" and c["status"] == 200 and c["answer"].get("failure", {}).get("code") == "lock_too_long":
                yield "limited an atomic payment", c
    for c in r.calls:
        if c["kind"] == "quote" and c["status"] == 200 and c["answer"]["mode"] == "universal":
            if not 0 < c["answer"].get("lock_ms", 0) <= c["answer"].get("max_lock_ms", 0) <= c["body"]["max_lock_ms"]:
                yield "quoted a longer lock, or none", c


@check
def false_letters_go_no_further(r):
    for e in (r.slots[id] for id in r.garbled if id in r.slots):
        if e["payee"] not in r.cheats and (e["state"] == "executed" or e["id"] in r.onward and not wire.parallel(e["terms"])):
            yield "acted on a false commitment", e


@check
def auto_prefers_atomic(r):
    """A payment that stays on one ledger cannot split, and may be universal while its wallet cannot reach a quorum of notaries, or is dialling them again."""
    def cuts_off(f, wallet):  # A change of the wallet's key ends all its links too.
        return wallet in f["nodes"] or f.get("on") == wallet and f["do"] in ("rekey", "stolen", "churn") or f["severe"] and any(r.members[n]["role"] == "notary" for n in f["nodes"])

    down = {id: sorted((f["start"], f["end"] + REDIAL) for f in r.faults if cuts_off(f, id + "/wallet")) for id in r.ledgers}
    for key, slots in r.attempts.items():
        o, *rivals = r.orders[key]["versions"]
        if (o["mode"] == "auto" and not rivals and o["max_cost"] > 2 * o["amount"] and any(e["terms"]["mode"] == "universal" for e in slots)
                and "atomic" in possible_modes(r.network, o["sender"].split(":")[0], o["receiver"].split(":")[0])):
            sent = min(c["sent"] for c in r.pays[key] + r.batched[key])
            first = next(e for e in slots if e["terms"]["mode"] == "universal")
            if first["payee"] in r.connectors or not covered(down[first["ledger"]], sent, max(first["prepared"], r.first_seen.get(first["id"], 0))):
                yield "universal though a committee fits", (o, slots[0]["prepared"])


@check
def receiver_decides(r):
    spans = {(id, atomic): r.troubles(lambda m, f: m["name"] == id + "/wallet" or f["severe"] and (
        m["role"] == "notary" if atomic else m["role"] == "ledger" and m["ledger"] == id)) for id in r.ledgers for atomic in (False, True)}
    seen = {e["id"]: e["got"] for e in reversed(r.shown) if e["state"] == "executed"}
    outages = {id: r.troubles(lambda m, f: f["severe"] and m["role"] == "ledger" and m["ledger"] == id) for id in r.ledgers}

    def executed_before(e, time):  # A log's own time lags after an outage of its ledger.
        return seen.get(e["id"], time) < time or e["settled"] + SECOND < time and not covered(outages[e["ledger"]], e["settled"], time)

    def too_many_clocks_ahead(hops, accept):
        """Such a notary may sign that the deadline has passed, which is a lie, and cannot take that back. So they add up even if they take turns,
        but only until the signature has had its time to arrive: a notary that has observed it cannot take that back either."""
        members = {m["identity"] for m in r.committees[hops[0]["terms"]["committee"]]["members"]}
        since, until = min(e["prepared"] for e in hops), min(accept["got"] + TIMELY, *(e["settled"] for e in hops))
        ahead = {r.members[n]["identity"] for f in r.faults if f["do"] in ("leap", "ahead", "misset") and f["end"] > since and f["start"] < until for n in f["nodes"]}
        return len(ahead & members) > (len(members) - 1) // 3

    for id, hops in r.hops.items():
        deadline, atomic = hops[0]["terms"]["deadline"], hops[0]["terms"]["mode"] == "atomic"
        accepts = r.answers["accept", id]
        if any(e["state"] == "executed" for e in hops):
            if id in r.last and r.maybe_automatic(r.last[id]):
                continue
            if not accepts or any(executed_before(e, accepts[0]["sent"]) for e in hops if e["state"] == "executed"):
                yield "executed without an accept", id
            elif atomic and accepts[0]["sent"] > deadline + r.skew:
                yield "executed on a late accept", id
        elif not r.answers["decline", id]:
            for c in accepts:
                if c["status"] == 200 and c["got"] < deadline - TIMELY and not covered(spans[c["account"].split(":")[0], atomic], c["sent"], deadline):
                    if not (atomic and too_many_clocks_ahead(hops, c)):
                        yield "refunded despite a timely accept", (id, hops[0]["terms"], c["sent"])
                    break


@check
def receipts(r):
    held = [(p["key"], p.get("receipt")) for p, _, _ in r.views() if not p.get("incoming") and (p["state"] == "paid" or "receipt" in p)]
    held += [(c["key"], c["answer"]) for c in r.calls if c["kind"] == "receipt" and c["status"] == 200]
    good = {}
    for key, receipt in held:
        if not receipt or good.get(key) != receipt and not wire.valid_receipt(receipt, r.members[receipt["details"]["receiver"].split(":")[0] + "/wallet"]["identity"]):
            yield "missing or invalid", (key, receipt)
            continue
        good[key], last = receipt, r.last.get(wire.payment_id(receipt["terms"]))
        if not any(all(receipt["details"][f] == o[f] for f in ("sender", "receiver", "amount", "memo")) for o in r.versions(key)):
            yield "for another order", key
        if not last or last["state"] != "executed":
            yield "the receiver was not paid", key
    for key, slots in r.attempts.items():
        for e in (e for e in slots if e["state"] != "voided"):
            if key not in good and (e["state"] == "executed" or e["terms"]["mode"] == "atomic" and r.last.get(e["payment"], e)["state"] == "executed"):
                yield "paid without a receipt", key


@check
def told_the_truth(r):
    for p, got, via in r.views():
        state = p["state"]
        if p.get("incoming"):
            e = r.last.get(p["id"])
            true = e and (f"{e['ledger']}:{e['payee']}", e["amount"]) == (p["receiver"], p["amount"]) and (
                state == "offered" or e["state"] == dict(paid="executed", refunded="refunded").get(state))
        elif p.get("key") not in r.orders:
            true = False
        else:
            e = next((e for e in r.attempts[p["key"]] if e.get("payment") == p.get("id", "")), None)
            true = any(all(p.get(f) == o[f] for f in ("sender", "receiver", "amount", "memo")) for o in r.versions(p["key"]))
            if state in FINAL:
                true &= state == r.outcome(p["key"]) and (state != "paid" or bool(e) and (e["state"], e["amount"]) == ("executed", p["cost"]))
            else:  # A read may find an order that is still being proposed; an answer to paying says that it was saved, if only as an order with no route.
                unrouted = via == "pay" and "id" not in p and not p.get("hops") and r.outcome(p["key"]) in FINAL
                true &= via == "read" or via != "wait" and bool(e) or unrouted
            on = {x["ledger"]: x["state"] for x in r.hops.get(p.get("id"), [])}
            true &= all(h["state"] == on.get(h["ledger"]) for h in p.get("hops", []) if h.get("state") in ("executed", "refunded"))
        if not true:
            yield f"{via} said {state}", (got, p | dict(receipt=None))
    for c in r.calls:
        if c["status"] == 404 and "key" in c and any(p["status"] == 200 and p["got"] < c["sent"] and (
                c["kind"] != "receipt" or p["answer"]["state"] == "paid") for p in r.pays[c["key"]]):
            yield "forgot a payment that it had confirmed", c


@check
def balances_linearizable(r):
    lines, seen = r.timelines(), {id: [(0, 0)] for id in r.ledgers}
    for e in r.shown:
        seen[e["ledger"]].append((e["got"], max(seen[e["ledger"]][-1][1], e["prepared"], e["settled"])))
    for c in r.calls:
        if c["kind"] == "balance" and c["status"] == 200:
            ledger, account = c["account"].split(":")
            floor, line = seen[ledger][bisect.bisect(seen[ledger], (c["sent"],)) - 1][1], lines[ledger, account]
            since = line[bisect.bisect(line, floor - 1, lo=1, key=lambda step: step[0]) - 1:]
            if not any(at <= c["got"] + SECOND and money == [c["answer"]["available"], c["answer"]["held"]] for at, *money in since):
                yield "stale or impossible", c


def endings(r):
    """What each customer must be told, as (account, incoming, key or ID, state)."""
    ends = {(r.orders[key]["versions"][0]["sender"], False, key, r.outcome(key)) for key in r.orders if r.outcome(key) in FINAL}
    return ends | {(f"{e['ledger']}:{e['payee']}", True, id, "paid") for id, e in r.last.items() if e["state"] == "executed"}


def ending(p):
    return (p["receiver"], True, p["id"], p["state"]) if p.get("incoming") else (p["sender"], False, p.get("key"), p["state"])


@check
def streams_complete(r):
    ends = endings(r)
    for by in [None] + [f"{id}:5" for id in r.ledgers]:
        told = {ending(e["payment"]) for e in r.events if e["by"] == by}
        yield from (("never told", (by, end)) for end in ends - told if by in (None, end[0]))


@check
def books_agree(r):
    listed = collections.Counter(ending(e["payment"]) for book in r.books.values() for e in book["history"])
    yield from (("not once in history", end) for end in endings(r) if (end[0] in r.books or not r.slices) and listed[end] != 1)
    for account, book in r.books.items():
        (ledger, number), cursors = account.split(":"), [e["cursor"] for e in book["history"]]
        start, unit = r.ledgers[ledger]["balance"], 10 ** r.ledgers[ledger]["scale"]
        moved = sum(p["amount"] if p.get("incoming") else -p["cost"] for p in (e["payment"] for e in book["history"]) if p["state"] == "paid")
        stated = sum(decimal.Decimal(row["credit"] or 0) - decimal.Decimal(row["debit"] or 0) for row in csv.DictReader(io.StringIO(str(book["statement"]))))
        if not start + moved == start + stated * unit == (book["balance"] or {}).get("available") == r.final[ledger]["balances"].get(number, [start])[0]:
            yield "history, statement, balance and ledger differ", account
        if cursors != sorted(cursors, reverse=True):
            yield "history out of order", account


@check
def tokens_confined(r):
    for c in r.calls:
        if c["kind"] == "theft" and c["status"] == 200:
            yield "acted for another account", c
        if c["kind"] not in ("theft", "outdated") and c["status"] in (401, 403):
            yield "a good token was refused", c
    yield from (("saw another's payment", e) for e in r.events if e["by"] and ending(e["payment"])[0] != e["by"])


@check
def nothing_stranded(r):
    # No fault of a connector or a wallet excuses anything here, nor one of a minority of replicas or of one notary.
    spans = {(id, mode): r.troubles(lambda m, f: f["severe"] and (m["role"] == "ledger" and m["ledger"] == id or m["role"] == "notary" and mode == "atomic"))
             for id in r.ledgers for mode in wire.MODES}
    for e in r.escrows:
        due = put_off(e["expiry"] or e["terms"]["deadline"], spans[e["ledger"], e["terms"]["mode"]])
        if e["state"] == "prepared" or e["settled"] > due + SETTLE:
            yield "held too long", (f"{(e['settled'] - due) / SECOND:.1f} s", e | dict(proof=None))


@check
def refunds_are_prompt(r):
    """Up to f notaries may be down, and any wallet or connector."""
    spans = {id: r.troubles(lambda m, f: m["role"] == "ledger" and m["ledger"] == id or m["role"] == "notary" and f["severe"]) for id in r.ledgers}
    slow = [(f["start"], f["end"]) for f in r.faults if f["do"] == "slow"]
    dust = {e.get("payment") for key, slots in r.attempts.items() if r.orders[key]["versions"][0]["sender"] == DUST[0] and "dust-0-0" in r.orders for e in slots}
    r.timed = 0
    for e in (e for e in r.escrows if (e["terms"]["mode"], e["state"]) == ("atomic", "refunded") and e["payment"] not in dust):
        due = e["terms"]["deadline"]
        if not any(start < due + PROMPT and end > due - PROMPT for start, end in spans[e["ledger"]] + slow):
            r.timed += e["settled"] > due
            if e["settled"] > due + PROMPT:
                yield "later than 2 s", (f"{(e['settled'] - due) / SECOND:.1f} s", e | dict(proof=None))


@check
def busy_only_for_the_busy(r):
    """A sender is busy only if it has many orders itself, or if all but the wallet's busiest sender together have many."""
    calls = [c for call in r.calls for c in (items(call) if call["kind"] == "batch" else [call]) if c["kind"] in ("pay", "order")]
    calls.sort(key=lambda c: c["sent"])
    ended = {e["payment"].get("key"): e["got"] for e in reversed(r.events) if e["payment"]["state"] in FINAL}
    times = collections.defaultdict(lambda: ([], []))  # By sender: when each order was sent, and when it was known to be out of the wallet.
    for c in calls:
        sent, gone = times[c["body"]["sender"]]
        sent.append(c["sent"])
        gone.append(c.get("got") or 2**62 if c["status"] >= 400 else max(c.get("got") or 2**62, ended.get(c["body"]["key"], 2**62)))
    for _, gone in times.values():
        gone.sort()

    def most(sender, c):
        return bisect.bisect(times[sender][0], c["got"]) - bisect.bisect(times[sender][1], c["sent"])

    r.busy = 0
    for c in (c for c in calls if isinstance(c["answer"], dict) and c["answer"].get("code") == "busy"):
        r.busy, sender = r.busy + 1, c["body"]["sender"]
        if most(sender, c) < 64 and sum(sorted(most(s, c) for s in times if s.split(":")[0] == sender.split(":")[0])[:-1]) < 1024:
            yield "busy for another's orders", c


@check
def every_payment_ends(r):
    spans = {id: r.troubles(lambda m, f: m.get("ledger") == id and (f["severe"] or m["role"] == "wallet")) for id in r.ledgers}
    for key, slots in r.attempts.items():
        if r.outcome(key) == "pending":
            yield "never ended", key
        elif r.outcome(key) == "refunded" and len(slots) > 1:
            refund, void = slots[-2:]
            if void["settled"] > put_off(max(refund["settled"], refund["terms"]["deadline"]), spans[void["ledger"]]) + SETTLE:
                yield "left pending after its refund", (key, f"{(void['settled'] - refund['settled']) / SECOND:.0f} s")


@check
def answered_orders_end(r):
    """An order that got 2xx, alone or in a batch, fills a slot whatever crashes, and the version that got it is the one that is kept."""
    told = {e["payment"].get("key"): e["payment"] for e in r.events if not e["payment"].get("incoming") and e["payment"]["state"] in FINAL}
    for key in r.orders:
        for c in (c for c in r.pays[key] + r.batched[key] if c["status"] == 200):
            if r.outcome(key) not in FINAL:
                yield "answered, and then lost", c
            elif key in told and any(told[key].get(f) != c["body"][f] for f in ("receiver", "amount", "memo")):
                yield "answered, and another order was kept", c


@check
def declines_stand(r):
    """No accept that is sent after a decline got 200 pays it."""
    for id, e in r.last.items():
        declined = min((c["got"] for c in r.answers["decline", id] if c["status"] == 200), default=None)
        if declined and e["state"] == "executed" and not r.maybe_automatic(e) and all(c["sent"] > declined for c in r.answers["accept", id]):
            yield "paid after it was declined", id


@check
def goes_round_a_cut(r):
    """While a minority of replicas is cut off, from everyone or from some, the ledger still serves each kind of peer."""
    serves = dict(wallet=lambda e: e["payer"] not in r.connectors and e["state"] in ("prepared", "voided") and e["key"] not in r.hops,  # An order's slot.
                  connector=lambda e: e["payer"] in r.connectors and e["state"] == "prepared",
                  notary=lambda e: e["terms"]["mode"] == "atomic" and e["state"] in ("executed", "refunded"))
    for cut in (f for f in r.faults if "peers" in f and not f["severe"] and r.members[f["nodes"][0]]["role"] == "ledger"):
        id, start, end = r.members[cut["nodes"][0]]["ledger"], cut["start"] + SETTLE, cut["undone"]
        own = {name for name, c in r.connectors.items() if id in c["accounts"]}
        others = r.troubles(lambda m, f: m["name"] == id + "/wallet" or 2 * len(own.intersection(f["nodes"])) >= len(own)
                            or f["severe"] and (m["role"] == "notary" or m["role"] == "ledger" and m["ledger"] in r.beside(id)))
        if id in r.ledgers and end - start - covered([(a, b + 2 * SECOND) for a, b in others], start, end) > 3 * SECOND:
            for peer, served in serves.items():
                times = [e["got"] for e in r.shown if e["ledger"] == id and served(e)]
                if sum(cut["start"] - SETTLE < t < cut["start"] for t in times) >= 10 and not any(start < t < end for t in times):
                    yield "stopped serving", (peer, cut)


@check
def time_holds(r):
    slack = {l["id"]: 1000 * (l["message_ms"] + 2 * l["skew_ms"] + 100) + r.skew for l in r.directory["ledgers"]}
    yield from (("the log ran ahead", e) for e in r.shown if max(e["prepared"], e["settled"]) > e["got"] + slack[e["ledger"]])


@check
def stops_on_a_failed_disk(r):
    for f in r.faults:
        for name in f.get("ran_on", []):
            if any(e["ledger"] == r.members[name]["ledger"] and f["start"] + SECOND < e["got"] < f["undone"] - 2 * SECOND for e in r.shown):
                yield "ran on", (name, f)


@check
def no_false_alarm(r):
    yield from (("halted or forked", alarm) for alarm in r.alarms.items())


@check
def recovers(r):
    yield from (("did not come back", s) for s in r.stuck)
    yield from (("crashed with a sound disk", c) for c in r.crashes if not c["rotten"])
    probes = collections.defaultdict(list)
    for key in r.orders:
        if key.startswith("probe"):
            probes[key.rsplit("-", 1)[0]].append(r.outcome(key))
    yield from (("no payment got through after healing", probe) for probe, outcomes in probes.items() if "paid" not in outcomes)


def breaches(r, checks):
    """By check and kind of breach: how many there are, and the first one's evidence."""
    found = {}
    for function in checks:
        for kind, evidence in function(r):
            found.setdefault((function.__name__, kind), [0, str(evidence)[:1500]])[0] += 1
    return found


def count(r):
    early = [r.slots[id] for id, out in r.onward.items() if out["state"] == "executed" and out["payer"] not in r.cheats and r.early(out)]
    outcomes = collections.Counter(r.outcome(key) or "never taken in" for key in r.orders)
    return outcomes + collections.Counter({"calls": len(r.calls), "events": len(r.events), "escrows": len(r.escrows),
                                           "universal hops lost by connectors beyond their bounds": r.excused,
                                           "escrows settled late, excused or not": sum(e["settled"] > (e["expiry"] or e["terms"]["deadline"]) + SETTLE for e in r.escrows),
                                           "escrows paid to cheats": sum(e["payee"] in r.cheats for e in r.escrows),
                                           "passed on by them": sum(e["payer"] in r.cheats for e in r.escrows),
                                           "with a false letter": sum(id in r.slots for id in set(r.garbled)),
                                           "paid automatically": sum(e["state"] == "executed" and not r.answers["accept", id] for id, e in r.last.items()),
                                           "paid as prompt": sum(e["state"] == "executed" and e["terms"]["prompt"] for e in r.last.values()),
                                           "paid with consents": sum(e["state"] == "executed" and wire.parallel(e["terms"]) for e in r.last.values()),
                                           "hops seen locked early, and executed": len(early),
                                           "of those, the sender's next": sum(into["payer"] not in r.connectors for into in early),
                                           "paid with a cheat's consent": sum(e["state"] == "executed" and wire.parallel(e["terms"]) and e["payer"] in r.cheats for e in r.escrows),
                                           "early hops never backed": sum(not into for into in r.incoming.values()),
                                           "refunds held to 2 s": r.timed, "orders turned away as busy": getattr(r, "busy", 0),
                                           "orders whose Lock was seen": len(r.locks)}
                                          | {f"refunded on a void alone, with {why}": n for why, n in getattr(r, "witnessed", {}).items()})


def report(record, found, counts):
    for name in (function.__name__ for function in CHECKS):
        mine = [f"\n         {n} x {kind}, such as {evidence}" for (check, kind), (n, evidence) in found.items() if check == name]
        print("BREACH" if mine else "ok    ", name + "".join(mine))
    faults = record["faults"]
    print("faults:  ", dict(collections.Counter(f["do"] for f in faults if f["do"] not in ("stall", "slow", "copy"))), f"and {len(record['crashes'])} exits")
    slow, stalled = (sum(f["end"] - f["start"] for f in faults if f["do"] == do) / SECOND for do in ("slow", "stall"))
    print(f"machine:  stalled, which alone excuses lateness, for {stalled:.0f} s" + f"; too busy to keep the published bounds for {slow:.0f} s" * (slow > 0))
    print("record:  ", dict(counts))
    idle = counts["escrows paid to cheats"] > 100 and not counts["passed on by them"]
    if idle:
        print("The cheats passed nothing on, so they no longer speak the protocol.")
    serial = record.get("distance") and counts["hops seen locked early, and executed"] < 100
    if serial:
        print("Too few hops locked in parallel to call this a check of that.")
    if stalled > MOST_STALLED:
        print("The checker stalled for so long that it excused too much. Give it more cores.")
    return not found and not idle and not serial and stalled <= MOST_STALLED
