"""Shows that every check can fail: each lie below is written into the real record, must be caught, and is taken back."""

import traceback

import promises as P
import wire

FALSE = "11" * 64


def escrow(r, mode, state, where=lambda e: True):
    return next(e for e in r.escrows if (e["terms"]["mode"], e["state"]) == (mode, state) and where(e))


def call(r, kind, status=200, where=lambda c: True):
    return next(c for c in r.calls if (c["kind"], c["status"]) == (kind, status) and where(c))


def event(r, state, incoming=False, by=False):
    return next(e for e in r.events if (e["payment"]["state"], "incoming" in e["payment"], bool(e["by"])) == (state, incoming, by))


def payment_lies(r):
    """Yields the check, the kind of breach that it must report, and the fields to change in a part of the record."""
    def forwarded(e):
        return e["id"] in r.onward and e["payer"] not in r.connectors and all(hop["payee"] not in r.cheats for hop in r.hops[e["payment"]])

    atomic, universal = escrow(r, "atomic", "executed", forwarded), escrow(r, "universal", "executed", forwarded)
    aborted, onward = escrow(r, "atomic", "refunded"), r.onward[universal["id"]]
    seal, paid = atomic["proof"]["seal"], event(r, "paid")["payment"]
    pay = call(r, "pay", where=lambda c: len(r.pays[c["body"]["key"]]) == len(r.orders[c["body"]["key"]]["versions"]) == 1
               and not r.batched.get(c["body"]["key"]) and r.outcome(c["body"]["key"]) == "paid" and c["body"]["mode"] == "atomic" and len(c["answer"].get("hops", [])) > 1)
    order, first = pay["body"], r.attempts[pay["body"]["key"]][-1]
    batched = next(key for key, calls in r.batched.items() if len(calls) == 1 and not r.pays[key] and r.outcome(key) == "paid")
    accept = next(c for (kind, id), calls in list(r.answers.items()) for c in calls
                  if (kind, c["status"], len(calls)) == ("accept", 200, 1) and not r.answers["decline", id] and not r.maybe_automatic(r.last[id])
                  and (r.last[id]["state"], r.last[id]["terms"]["mode"]) == ("executed", "atomic") and c["got"] + P.TIMELY < r.last[id]["terms"]["deadline"])
    accepted, trust = r.last[accept["offer"]], r.network["trust"][r.ledgers[atomic["ledger"]]["trust"]]
    retried = next(slots for key, slots in r.attempts.items() if r.outcome(key) == "refunded" and len(slots) > 1)
    by_choice = next(o for key, placed in r.orders.items() for o in placed["versions"] if len(placed["versions"]) == 1 and key != paid["key"]
                     and (o["mode"], r.outcome(key)) == ("universal", "paid")
                     and "atomic" in P.possible_modes(r.network, o["sender"].split(":")[0], o["receiver"].split(":")[0]))
    fast = escrow(r, "atomic", "executed", lambda e: e["proof"]["seal"]["fast"])["proof"]["seal"]
    refused = next(key for key in r.orders if r.outcome(key) == "refused" and not key.startswith("dust") and {o["mode"] for o in r.versions(key)} == {"universal"})
    automatic = next(e for e in r.last.values() if e["state"] == "executed" and r.surely_automatic(e)
                     and all(hop["payer"] not in r.cheats and hop["prepared"] + P.TIMELY < e["terms"]["deadline"] for hop in r.hops[e["payment"]]))
    offer = next(e for e in r.events if e["payment"]["state"] == "offered" and r.last[e["payment"]["id"]]["payer"] in r.connectors.keys() - r.cheats)
    offered = r.last[offer["payment"]["id"]]
    forgot = dict(kind="read", status=404, key=order["key"], sent=pay["got"] + 1)
    calm, unseen = (r.__dict__, dict(faults=[])), (r.__dict__, dict(shown=[]))

    yield P.one_outcome, "mixed", (atomic, dict(state="refunded"))
    yield P.settled_by_proof, "signature", (universal, dict(acceptance=dict(signature=FALSE)))
    yield P.settled_by_proof, "executed after expiry", (universal, dict(settled=universal["expiry"]))
    yield P.settled_by_proof, "certificate", (seal, dict(votes=seal["votes"][1:3]))
    yield P.settled_by_proof, "certificate", (seal["votes"][0], dict(signature=FALSE))
    yield P.settled_by_proof, "certificate", (aborted, dict(proof=atomic["proof"]))
    yield P.settled_by_proof, "certificate", (seal, dict(epoch=FALSE[:64]))
    yield P.settled_by_proof, "certificate", (fast, dict(votes=fast["votes"][1:]))
    yield P.settled_by_proof, "charter", (r.final[atomic["ledger"]]["charters"][seal["committee"]], dict(until=1))
    yield P.trusted_committee, "distrusted", (trust, dict(f=4))
    yield P.trusted_committee, "distrusted", (trust, dict(notaries=trust["notaries"][:3]))
    yield P.connectors_whole, "no matching incoming escrow", (onward, dict(terms=atomic["terms"]))
    yield P.connectors_whole, "under its price", (universal, dict(amount=universal["amount"] - 1))
    yield P.connectors_whole, "gap too short", (onward, dict(expiry=universal["expiry"] - P.SECOND))
    yield P.connectors_whole, "lost money", (universal, dict(state="refunded", settled=universal["expiry"])), calm
    yield P.connectors_whole, "loss not logged", (universal, dict(state="refunded"))
    yield P.connectors_whole, "no matching incoming escrow", (r.incoming, {r.onward[atomic["id"]]["id"]: None})
    yield P.connectors_whole, "paid twice for one incoming escrow", (r.slots, dict(twin=onward | dict(id="twin"))), (r.incoming, dict(twin=universal))
    yield P.early_only_with_consent, "locked early without consents", (r.incoming, {onward["id"]: None})
    yield P.early_only_with_consent, "executed on other consents", (r.last[atomic["payment"]]["terms"], dict(consents=FALSE[:64]))
    yield P.offered_only_when_backed, "offered before every hop was locked", (r.incoming, {offered["id"]: None})
    yield P.offered_only_when_backed, "offered before every hop was locked", (r.incoming[offered["id"]], dict(prepared=offer["got"] + P.SECOND + 1))
    yield P.refused_locks_nothing, "refused though money was locked", (r.due, {P.micros(r.versions(refused)[0]["deadline"]): [onward]})
    yield P.refused_locks_nothing, "refunded though nothing could be locked", (r.said, {refused: "refunded"}), calm
    yield P.standing_consent, "a customer could delay a prompt payment", (accepted["terms"], dict(prompt=True))
    yield P.standing_consent, "left unanswered by an automatic receiver", (automatic, dict(state="refunded", settled=automatic["terms"]["deadline"] + 1)), calm
    yield P.once_per_key, "escrow that nobody ordered", (onward, dict(terms=onward["terms"] | dict(deadline=1)))
    yield P.once_per_key, "attempt while the last could still charge", (retried[0], dict(state="executed"))
    yield P.once_per_key, "two orders taken under one key", (r.pays, {order["key"]: [pay, pay | dict(body=order | dict(amount=0))]})
    yield P.once_per_key, "a plain repeat was called key_reused", (pay, dict(status=409))
    yield P.once_per_key, "escrow that nobody ordered", (r.attempts, {order["key"]: []})
    yield P.errors_change_nothing, "money moved though every answer was an error", (pay, dict(status=503))
    yield P.errors_change_nothing, "money moved though every answer was an error", (r.batched[batched][0], dict(status=422))
    yield P.errors_change_nothing, "paid though every accept was refused", (accept, dict(status=503))
    for change in dict(max_cost=first["amount"] - 1), dict(amount=order["amount"] + 1), dict(mode="universal"), dict(deadline="2001-01-01T00:00:00Z"):
        yield P.as_ordered, "other terms", (order, change)
    yield P.as_ordered, "expires before the deadline", (r.last[universal["payment"]], dict(expiry=1))
    yield P.as_ordered, "charged for nothing", (r.last[universal["payment"]], dict(state="refunded"))
    yield P.lock_limited, "locked for longer than ordered", (r.attempts, {order["key"]: [universal]}), (order, dict(max_lock_ms=(universal["expiry"] - universal["terms"]["deadline"]) // 1000 - 1))
    yield P.lock_limited, "locked for longer than ordered", (r.attempts, {order["key"]: [universal | dict(expiry=universal["terms"]["deadline"] + 121 * P.SECOND)]}), (order, dict(max_lock_ms=P.MAX_LOCK_MS))
    yield P.lock_limited, "limited an atomic payment", (pay["answer"], dict(failure=dict(code="lock_too_long")))
    yield P.lock_limited, "quoted a longer lock, or none", (call(r, "quote", where=lambda c: c["answer"]["mode"] == "universal")["answer"], dict(lock_ms=40_001))
    yield P.false_letters_go_no_further, "acted on a false commitment", (r.__dict__, dict(garbled=[atomic["id"]]))
    yield P.auto_prefers_atomic, "universal though a committee fits", (by_choice, dict(mode="auto", max_cost=3 * by_choice["amount"])), calm
    yield P.receiver_decides, "executed without an accept", (r.answers, {("accept", accept["offer"]): []})
    yield P.receiver_decides, "executed on a late accept", (accept, dict(sent=accepted["terms"]["deadline"] + r.skew + 1)), unseen, (
        r.hops, {accept["offer"]: [accepted | dict(settled=2**62)]})
    yield P.receiver_decides, "executed without an accept", (accept, dict(sent=accepted["settled"] + P.SECOND + 1)), unseen, calm
    yield P.receiver_decides, "executed without an accept", (accept, dict(sent=r.shown[-1]["got"] + 1))
    yield P.receiver_decides, "refunded despite a timely accept", (r.hops, {accept["offer"]: [accepted | dict(state="refunded")]}), calm
    yield P.receipts, "missing or invalid", (paid["receipt"]["details"], dict(nonce=wire.ZERO))
    yield P.receipts, "missing or invalid", (paid["receipt"]["grant"], dict(until=2**62))
    yield P.receipts, "missing or invalid", (r.members[paid["receiver"].split(":")[0] + "/wallet"], dict(identity=wire.ZERO))
    yield P.receipts, "for another order", (paid, dict(key=by_choice["key"]))
    yield P.receipts, "the receiver was not paid", (r.last[paid["id"]], dict(state="refunded"))
    yield P.receipts, "paid without a receipt", (retried[0], dict(state="executed"))
    yield P.told_the_truth, "event said refunded", (paid, dict(state="refunded"))
    yield P.told_the_truth, "event said paid", (event(r, "refunded", incoming=True)["payment"], dict(state="paid"))
    yield P.told_the_truth, "event said offered", (event(r, "offered", incoming=True)["payment"], dict(id=wire.ZERO))
    yield P.told_the_truth, "pay said refused", (pay["answer"], dict(state="refused"))
    yield P.told_the_truth, "forgot a payment that it had confirmed", (r.__dict__, dict(calls=r.calls + [forgot]))
    yield P.nothing_stranded, "held too long", (aborted, dict(settled=aborted["terms"]["deadline"] + P.SETTLE + 1)), calm
    yield P.refunds_are_prompt, "later than 2 s", (aborted, dict(settled=aborted["terms"]["deadline"] + P.PROMPT + 1, payment=wire.ZERO)), calm
    yield P.told_the_truth, "pay said pending", (pay, dict(answer={f: v for f, v in pay["answer"].items() if f not in ("id", "hops")} | dict(state="pending"))), (
        r.attempts, {order["key"]: []})
    yield P.answered_orders_end, "answered, and then lost", (r.attempts, {batched: []}), (r.batched[batched][0], dict(status=200))
    yield P.answered_orders_end, "answered, and another order was kept", (pay, dict(body=order | dict(amount=order["amount"] + 1)))
    yield P.declines_stand, "paid after it was declined", (r.answers, {("decline", accept["offer"]): [dict(status=200, got=accept["sent"] - 1)]})
    yield P.every_payment_ends, "never ended", (retried[-1], dict(state="prepared"))
    yield P.every_payment_ends, "left pending after its refund", (retried[-1], dict(settled=retried[-1]["settled"] + 30 * P.SECOND)), calm


def parallel_lies(r):
    """Likewise, for a record in which hops locked in parallel."""
    out = escrow(r, "atomic", "executed", lambda e: e["id"] in r.incoming and r.early(e) and not any(hop["payer"] in r.cheats for hop in r.hops[e["payment"]]))
    into = r.incoming[out["id"]]
    yield P.connectors_whole, "no matching incoming escrow", (r.incoming, {out["id"]: None})
    yield P.connectors_whole, "lost money", (into, dict(state="refunded"))
    yield P.connectors_whole, "under its price", (into, dict(amount=into["amount"] - 1))
    yield P.early_only_with_consent, "executed on other consents", (into, dict(amount=into["amount"] + 1))
    yield P.early_only_with_consent, "locked early without consents", (out, dict(terms=out["terms"] | dict(consents=wire.ZERO)))


def tapped_lies(r):
    """Likewise, for a record in which `Lock`s could be seen."""
    refused = next(key for key in r.orders if r.outcome(key) == "refused" and [o["mode"] for o in r.orders[key]["versions"]] == ["atomic"]
                   and len(r.keys[P.micros(r.versions(key)[0]["deadline"])]) == 1)
    yield P.refused_locks_nothing, "refunded though no Lock left", (r.said, {refused: "refunded"}), (r.__dict__, dict(faults=[]))
    yield P.refused_locks_nothing, "refused though a Lock had left", (r.__dict__, dict(locks=[P.micros(r.versions(refused)[0]["deadline"])]))


def ledger_lies(r):
    """Likewise, for the checks that need all of a ledger."""
    id, ledger = next(iter(r.ledgers.items()))
    balances, book = r.final[id]["balances"], next(b for b in r.books.values() if len(b["history"]) > 2)
    aborted, pay, paid = escrow(r, "atomic", "refunded"), call(r, "pay"), event(r, "paid")["payment"]
    late = next(c for c in reversed(r.calls) if c["kind"] == "balance" and c["status"] == 200
                and c["account"].startswith(id + ":") and c["answer"]["available"] != ledger["balance"])
    probe = next(key for key in r.orders if key.startswith("probe") and r.outcome(key) == "paid")
    at = [e["got"] for e in r.shown if e["ledger"] == id and e["payer"] in r.connectors and e["state"] == "prepared"][9] + 1
    fault = dict(nodes=[id + "/0"], severe=False, start=at, undone=at + 10 * P.SECOND, end=at + 10 * P.SECOND)

    yield P.money_conserved, "balance is not the sum of its escrows", (balances, {"0": [1, 1]})
    yield P.money_conserved, "overdrawn", (aborted, dict(amount=10**12, prepared=aborted["settled"] - 1))
    yield P.money_conserved, "unknown account", (balances, dict(nobody=[1, 0]))
    yield P.commits_kept, "replica differs or cannot be read", (r.replicas, {id + "/2": r.final[id] | dict(escrows={})})
    yield P.commits_kept, "lost or changed", (r.shown[0], dict(id=wire.ZERO))
    yield P.watch_complete, "never shown", (r.__dict__, dict(shown=[e for e in r.shown if e["id"] != aborted["id"]]))
    yield P.busy_only_for_the_busy, "busy for another's orders", (pay, dict(status=429, answer=dict(code="busy")))
    yield P.no_false_alarm, "halted or forked", (r.__dict__, dict(alarms=dict(N0=dict(halted=True))))
    yield P.balances_linearizable, "stale or impossible", (late["answer"], dict(available=ledger["balance"], held=0))
    yield P.streams_complete, "never told", (r.__dict__, dict(events=[e for e in r.events if e["payment"].get("key") != paid["key"]]))
    yield P.books_agree, "not once in history", (book, dict(history=book["history"] * 2))
    yield P.books_agree, "history out of order", (book, dict(history=book["history"][::-1]))
    yield P.books_agree, "history, statement, balance and ledger differ", (book, dict(statement=book["statement"] + ",,,,1,\n"))
    yield P.tokens_confined, "acted for another account", (next(c for c in r.calls if c["kind"] == "theft"), dict(status=200))
    yield P.tokens_confined, "a good token was refused", (pay, dict(status=401))
    yield P.tokens_confined, "saw another's payment", (event(r, "paid", by=True), dict(by="nobody"))
    yield P.recovers, "did not come back", (r.__dict__, dict(stuck=[dict(node="N0")]))
    yield P.recovers, "crashed with a sound disk", (r.__dict__, dict(crashes=[dict(node="N0", rotten=False)]))
    yield P.recovers, "no payment got through after healing", (r.attempts, {probe: []})
    yield P.goes_round_a_cut, "stopped serving", (r.__dict__, dict(faults=[fault | dict(peers=["connector"])], shown=[
        e | dict(got=at - 1) for e in r.shown if e["got"] < at]))
    yield P.time_holds, "the log ran ahead", (r.shown[0], dict(prepared=r.shown[0]["got"] + P.SECOND))
    yield P.stops_on_a_failed_disk, "ran on", (r.__dict__, dict(faults=[fault | dict(ran_on=fault["nodes"], start=0)]))


def tell(r, lies):
    """Returns the check and the kind of breach for each lie, and whether it was caught."""
    told = []
    try:
        lies = list(lies(r))
    except (RuntimeError, LookupError) as error:  # This fails the run, but must not hide its breaches.
        return [(lies.__name__, f"the record is too thin or too broken to doctor: {traceback.format_exception(error.__cause__ or error, limit=1)[1:]}", False)]
    for check, kind, *changes in lies:
        before = [(part, part.copy()) for part, _ in changes]
        for part, fields in changes:
            part.update(fields)
        told.append((check.__name__, kind, any(found == kind for found, _ in check(r))))
        for part, was in before:
            part.clear()
            part.update(was)
    return told


def report(told, checks=P.CHECKS):
    """Fails unless every lie was caught, and each of these checks was told one."""
    missed = [f"{check}: {kind}" for check, kind, caught in told if not caught]
    missed += [f"{check.__name__} has no lie" for check in checks if check.__name__ not in {name for name, _, _ in told}]
    print(f"doctored: {len(told)} lies;", f"NOT CAUGHT: {missed}" if missed else "all caught")
    return not missed
