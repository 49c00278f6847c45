#!/usr/bin/env python3
"""Checks the escrows, certificates and balances of a saved history, with none of relay's code.

    recheck.py RUN/history

It follows "Checking a history yourself" in lab/audit/README.md, and a test runs it so that the page stays true.
It is slow, and checks far less than `relay-lab audit`.
"""
import collections
import functools
import gzip
import hashlib
import json
import pathlib
import sys

P = 2**255 - 19
D = -121665 * pow(121666, -1, P) % P


def add(a, b):
    (x1, y1, z1, t1), (x2, y2, z2, t2) = a, b
    e, f, g, h = x1 * y2 + y1 * x2, z1 * z2 - D * t1 * t2, z1 * z2 + D * t1 * t2, y1 * y2 + x1 * x2
    return e * f % P, g * h % P, f * g % P, e * h % P


def times(n, point):
    total = (0, 1, 1, 0)
    for bit in bin(n)[2:]:
        total = add(add(total, total), point) if bit == "1" else add(total, total)
    return total


def point(data):
    sign, y = divmod(int.from_bytes(data, "little"), 2**255)
    square = (y * y - 1) * pow(D * y * y + 1, -1, P) % P
    root = pow(square, (P + 3) // 8, P)
    for x in (root, root * pow(2, (P - 1) // 4, P) % P):
        if x * x % P == square:
            x = x if x % 2 == sign else P - x
            return x, y, 1, x * y % P
    return None


BASE, ORDER = point(b"\x58" + b"\x66" * 31), 2**252 + 27742317777372353535851937790883648493


@functools.cache
def signed(public, digest, signature):
    public, signature = bytes.fromhex(public), bytes.fromhex(signature)
    a, r, s = point(public), point(signature[:32]), int.from_bytes(signature[32:], "little")
    if a is None or r is None or s >= ORDER:
        return False
    k = int.from_bytes(hashlib.sha512(signature[:32] + public + digest).digest(), "little") % ORDER
    (x1, y1, z1, _), (x2, y2, z2, _) = times(8 * s, BASE), times(8, add(r, times(k, a)))
    return (x1 * z2 - x2 * z1) % P == 0 and (y1 * z2 - y2 * z1) % P == 0


def H(tag, *fields):
    tag = b"relay/2 " + tag.encode()
    return hashlib.sha256(bytes([len(tag)]) + tag + b"".join(fields)).digest()


def uint(n):
    return (n or 0).to_bytes(8, "big")


def sized(data):
    return len(data).to_bytes(4, "big") + data


def digest(text):
    return bytes.fromhex(text or "00" * 32)


def key(text):
    kind, _, value = text.rpartition(":")
    return bytes([2 if kind == "secp256k1" else 1]) + sized(bytes.fromhex(value))


def fold(leaf, path):
    for sibling in path or []:
        leaf = hashlib.sha256(b"\0" + b"".join(sorted([leaf, digest(sibling)]))).digest()
    return leaf


def payment_id(t):
    return H("terms", bytes([["plain", "atomic", "universal"].index(t["mode"])]), digest(t.get("committee")), uint(t["deadline"]), key(t["receiver"]),
             digest(t["details"]), digest(t.get("parties")), digest(t.get("consents")), bytes([t.get("prompt", False)]))


def committee_id(c):
    members = [key(m["identity"]) + key(m["key"]) + (b"\1" + key(m["second"]) if "second" in m else b"\0") for m in c["members"]]
    return H("committee", len(members).to_bytes(4, "big"), *members, uint(c.get("founded")))


def sealed(seal, members, root):
    committee, voters = digest(seal["committee"]), [vote["member"] for vote in seal["votes"]]

    def statement(vote):
        if seal.get("fast"):
            return H("observed", committee, digest(seal.get("epoch")), fold(H("batch", root), vote.get("path")))
        return H("decided", committee, uint(seal.get("height")), root)

    need = len(members) if seal.get("fast") else len(members) // 3 * 2 + 1
    return len(voters) >= need and voters == sorted(set(voters)) and all(
        signed(members[vote["member"]]["key"], statement(vote), vote["signature"]) for vote in seal["votes"])


def lines(path):
    zipped = path.with_name(path.name + ".gz")
    with gzip.open(zipped) if zipped.exists() else open(path) as file:
        return [json.loads(line) for line in file]


def faults_of(e, ledger, seals, committees):
    if H("escrow", sized(ledger.encode()), sized(e["payer"].encode()), digest(e["key"]), uint(e.get("time")), uint(e["attempt"])) != digest(e["id"]):
        yield "it is not in its slot"
    if "terms" not in e:
        return
    terms, executed = e["terms"], e["state"] == "executed"
    if payment_id(terms) != digest(e["payment"]):
        yield "its payment is not that of its terms"
    leaf, proof = H("verdict", payment_id(terms), bytes([executed])), e.get("acceptance")
    if executed and not (proof and signed(terms["receiver"], H("answers", fold(leaf, proof.get("path"))), proof["signature"])):
        yield "it executed without the receiver's acceptance"
    if terms["mode"] == "atomic" and e["state"] != "prepared":
        seal = seals[e["seal"] - 1] if "seal" in e else {}
        path = e.get("path") or []
        if not executed and len(path) >= 3 and digest(path[0])[:16] == b"relay/3 gap".ljust(16, b"\0"):  # An abort by absence from a closing.
            low, high = digest(path[0])[16:24] + digest(path[1]), digest(path[0])[24:] + digest(path[2])
            if low < uint(terms["deadline"]) + payment_id(terms) < high:
                leaf, path = H("gap", low, high), path[3:]
        if seal.get("committee") != terms["committee"] or not sealed(seal, committees[digest(terms["committee"])], fold(leaf, path)):
            yield "it settled without its committee's certificate"


def check(history):
    network, seals = json.loads((history / "workload/network.json").read_text()), lines(history / "seals.jsonl")
    committees = {committee_id(c): c["members"] for c in lines(history / "committees.jsonl")}
    faults, outcomes, count = [], collections.defaultdict(set), 0
    for ledger in network["ledgers"]:
        name, folder = ledger["id"], history / "ledgers" / ledger["id"]
        available, held = collections.Counter({str(i): ledger["balance"] for i in range(ledger["customers"])}), collections.Counter()
        available.update({c["id"]: c["accounts"][name] for c in network["connectors"] if name in c["accounts"]})
        for e in lines(folder / "escrows.jsonl"):
            count += 1
            faults += [f"{name} {e['id']}: {fault}" for fault in faults_of(e, name, seals, committees)]
            if e["state"] in ("prepared", "executed"):
                available[e["payer"]] -= e["amount"]
                books, account = (held, e["payer"]) if e["state"] == "prepared" else (available, e["payee"])
                books[account] += e["amount"]
            if "seal" in e:
                outcomes[e["payment"]].add(e["state"])
        for b in lines(folder / "balances.jsonl"):
            if (b["available"], b["held"]) != (available[b["account"]], held[b["account"]]):
                faults.append(f"{name}: the balance of {b['account']} does not follow from the escrows")
    return count, faults + [f"{payment} both executed and refunded" for payment, states in outcomes.items() if len(states) > 1]


if __name__ == "__main__":
    count, faults = check(pathlib.Path(sys.argv[1]))
    print(*faults, f"{count} escrows, {len(faults)} faults", sep="\n")
    sys.exit(1 if faults else 0)
