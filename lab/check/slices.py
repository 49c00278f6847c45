"""Checks a record that is too big for one process, with the same checks: some on each ledger, the rest on slices of the payments.

A payment's slice follows from its key, and is written into the last digits of its deadline, which every hop carries.
A hop with another deadline may land in another slice, and is then a breach there, as an escrow that nothing accounts for.
"""

import collections
import json
import multiprocessing
import os
import pickle
import zlib

import doctor
import promises as P
import wire
from record import SECOND, Index, items

PARTS = ["orders", "calls", "events", "shown", "books", "replicas", "stuck", "lag"]
BY_LEDGER = [P.money_conserved, P.commits_kept, P.balances_linearizable, P.streams_complete, P.books_agree, P.tokens_confined,
             P.goes_round_a_cut, P.time_holds, P.stops_on_a_failed_disk, P.recovers, P.watch_complete, P.busy_only_for_the_busy, P.no_false_alarm]
EXTRA = "paid as probes of busy senders"
shared = {}  # What the workers inherit.


def place(digest, count):
    return int(digest[:8], 16) % count


def mark(deadline, key, count):
    return deadline - deadline % count + place(wire.slot_key(key), count)


def pack(value):
    return zlib.compress(pickle.dumps(value), 1)


def unpack(data):
    return pickle.loads(zlib.decompress(data))


def save(path, value):
    path.write_bytes(pack(value))


def split(r):
    """Deals one ledger's record out to the slices."""
    (final,), count = r.final.values(), r.slices
    parts = [dict(orders={}, calls=[], events=[], shown=[], escrows={}, charters=final["charters"]) for _ in range(count)]
    offers = {e["payment"]["id"]: e["payment"] for e in r.events if e["payment"]["state"] == "offered"}

    def of(p):
        return parts[place(wire.slot_key(p.get("key") or p.get("memo", "").split(" ")[0]), count)]

    for key, order in r.orders.items():
        of(dict(key=key))["orders"][key] = order
    for e in r.events:
        of(e["payment"])["events"].append(e)
    for c in (c for call in r.calls for c in (items(call) if call["kind"] == "batch" else [call])):
        if c["kind"] == "history" and c["status"] == 200:
            for e in c["answer"].get("events") or []:
                of(e["payment"])["calls"].append(c | dict(answer=dict(events=[e])))
        elif c["kind"] == "choose":
            for part in parts:
                part["calls"].append(c)
        elif c["kind"] in ("pay", "order", "quote") or "offer" in c or "key" in c:
            of(offers[c["offer"]] if "offer" in c else c.get("body") or c)["calls"].append(c)
    for id, e in final["escrows"].items():
        parts[place(e["key"], count) if e["state"] == "voided" else e["terms"]["deadline"] % count]["escrows"][id] = e
    for e in (e for e in r.shown if e["state"] == "executed"):
        parts[e["terms"]["deadline"] % count]["shown"].append(dict(id=e["id"], state=e["state"], got=e["got"]))
    return list(map(pack, parts))


def judge_ledger(id):
    run, own = shared["run"], unpack((shared["out"] / f"{id}.record").read_bytes())
    if id == run["network"]["ledgers"][0]["id"]:  # Some one ledger reports what concerns all.
        own |= dict(stuck=own["stuck"] + run["stuck"], crashes=run["crashes"])
    r = Index(run | dict(crashes=[], network=run["network"] | dict(ledgers=[l for l in run["network"]["ledgers"] if l["id"] == id])) | own)
    return P.breaches(r, BY_LEDGER), doctor.tell(r, doctor.ledger_lies) if id == run["doctored"] else [], split(r), r.lag


def judge_slice(i):
    record = shared["run"] | dict(orders={}, calls=[], events=[], shown=[], replicas={})
    for id, parts in shared["parts"].items():
        part = unpack(parts[i])
        record["orders"] |= part["orders"]
        record["replicas"][id + "/any"] = part
        for name in ("calls", "events", "shown"):
            record[name] += part[name]
    record["shown"].sort(key=lambda e: e["got"])
    r = Index(record)
    found = P.breaches(r, [check for check in P.CHECKS if check not in BY_LEDGER])
    paid = {e["payment"]["key"]: e["got"] for e in reversed(r.events) if e["payment"]["state"] == "paid" and "key" in e["payment"]}
    extra = {key for key in r.orders if key.startswith(P.BUSY_PROBE) and r.outcome(key) == "paid"}  # They do not count towards the rate.
    tens = collections.Counter((at - r.zero) // (10 * SECOND) for key, at in paid.items() if key not in extra)
    counts = P.count(r) + collections.Counter({EXTRA: len(extra)})  # Before the lies, which change them.
    return found, [] if i else doctor.tell(r, doctor.payment_lies), counts, tens


def judge(out, least):
    run = json.loads((out / "run.json").read_text())
    shared.update(run=run, out=out)
    ids = sorted((l["id"] for l in run["network"]["ledgers"]), key=lambda id: -(out / f"{id}.record").stat().st_size)
    with multiprocessing.get_context("fork").Pool(len(os.sched_getaffinity(0)), maxtasksperchild=1) as pool:
        ledgers = pool.map(judge_ledger, ids, 1)
    shared["parts"] = {id: result[2] for id, result in zip(ids, ledgers)}
    with multiprocessing.get_context("fork").Pool(len(os.sched_getaffinity(0))) as pool:
        slices = pool.map(judge_slice, range(run["slices"]), 1)

    found, told = {}, []
    for breaches, lies, *_ in ledgers + slices:
        told += lies
        for kind, (count, evidence) in breaches.items():
            found.setdefault(kind, [0, evidence])[0] += count
    counts, paid = (sum((result[i] for result in slices), collections.Counter()) for i in (2, 3))
    passed = P.report(run, found, counts) & doctor.report(told)
    print(f"load:     {run['rows']} orders in {run['seconds']:.0f} s, or {run['rows'] * 0.0036 / run['seconds']:.2f} million an hour;",
          f"none left over {max(result[3] for result in ledgers) / SECOND:.1f} s late")
    print("paid:     millions an hour, in each 10 s:", *(f"{paid[i] * 0.00036:.1f}" for i in range(int(run["seconds"] / 10) + 1)))
    rate = (counts["paid"] - counts[EXTRA]) * 0.0036 / run["seconds"]
    print(f"          {rate:.2f} on average" + f", which is TOO FEW to call this peak load: {least} were asked for" * (rate < least))
    return passed and rate >= least
