"""docs/protocol.md, implemented from that page alone: hashes, receipts, and enough of a link to read a ledger."""

import asyncio
import datetime
import functools
import hashlib
import re
import ssl

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from schema import ENUMS, ZERO, canonical, encode, raw, reader

MODES = ENUMS["Mode"]
PLAIN = reader("Terms")(b"")  # The terms of a void.
PAGES = {}  # Decoded, by digest, since replicas send the same ones.
string, uint = functools.partial(canonical, "string"), functools.partial(canonical, "uint64")


def H(tag, *fields):
    tag = b"relay/2 " + tag.encode()
    return hashlib.sha256(bytes([len(tag)]) + tag + b"".join(fields)).hexdigest()


def fold(leaf, path):
    node = raw(leaf)
    for other in map(raw, path or []):
        node = hashlib.sha256(b"\0" + min(node, other) + max(node, other)).digest()
    return node


def slot_key(key):
    return H("key", string(key))


def slot_time(key):
    timed = re.fullmatch(r"([0-9a-f]{8})-([0-9a-f]{4})-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}", key)
    return 1000 * int(timed[1] + timed[2], 16) if timed else 0


def escrow_id(ledger, payer, key, time=0, attempt=0):
    return H("escrow", string(ledger), string(payer), raw(key), uint(time), uint(attempt))


def parallel(terms):
    return terms.get("consents", ZERO) != ZERO


def onward_key(incoming):
    return H("onward", raw(incoming["id"]), raw(incoming["terms"]["details"])) if parallel(incoming["terms"]) else incoming["id"]


def link(into, out):
    return H("link", raw(into["id"]), canonical("Hop", into), canonical("Hop", out))


def requirement(key, into, out):
    return H("requirement", canonical("Key", key), raw(link(into, out)))


def consents(requirements):
    return H("requirements", canonical("Hash", requirements, "repeated")) if requirements else ZERO


def payment_id(terms):
    return H("terms", canonical("Terms", terms))


def committee_id(committee):
    return H("committee", canonical("Committee", committee))


def verdict(terms, execute):
    return H("verdict", raw(payment_id(terms)), bytes([execute]))


def verdict_root(terms, execute, path):
    """Where a path leads. An abort's may begin with a gap of a closing, in which the payment must lie."""
    words = [raw(word) for word in (path or [])[:3]]
    if execute or len(words) < 3 or words[0][:16] != b"relay/3 gap".ljust(16, b"\0"):
        return fold(verdict(terms, execute), path)
    low, high = words[0][16:24] + words[1], words[0][24:] + words[2]
    return fold(H("gap", low, high), path[3:]) if low < uint(terms["deadline"]) + raw(payment_id(terms)) < high else raw(ZERO)


def statement(seal, root, path=None):
    """What a member signs, for its vote in a seal."""
    if seal.get("fast"):
        return H("observed", raw(seal["committee"]), raw(seal.get("epoch", ZERO)), fold(H("batch", root), path))
    return H("decided", raw(seal["committee"]), uint(seal.get("height")), root)


@functools.cache
def signed(key, digest, signature):
    try:
        Ed25519PublicKey.from_public_bytes(raw(key)).verify(raw(signature), raw(digest))
        return True
    except (InvalidSignature, ValueError):
        return False


def sign(key, digest):
    return key.sign(raw(digest)).hex()


def accepted(terms, proof):
    return (bool(proof) and not (terms["mode"] == "universal" and proof.get("path"))
            and signed(terms["receiver"], H("answers", fold(verdict(terms, True), proof.get("path"))), proof["signature"]))


def voted(committee, votes, everyone, digest):
    """Whether all the members, or else 2f+1, have each signed the digest for its vote."""
    members, places = committee["members"], [v.get("member", 0) for v in votes]
    identities = [m["identity"] for m in members]
    return (identities == sorted(set(identities)) and len({m["key"] for m in members}) == len(members) and len(members) % 3 == 1
            and places == sorted(set(places)) and len(places) >= (len(members) if everyone else len(members) // 3 * 2 + 1)
            and all(0 <= i < len(members) and signed(members[i]["key"], digest(v), v["signature"]) for i, v in zip(places, votes)))


def certifies(certificate, committee, terms, execute):
    if not certificate or not committee:
        return False
    seal, root = certificate["seal"], verdict_root(terms, execute, certificate.get("path"))
    longest = max((len(v.get("path") or []) for v in seal["votes"]), default=0)
    return (seal["committee"] == terms["committee"] == committee_id(committee)
            and (not seal.get("height") and longest <= 6 if seal.get("fast") else seal.get("epoch", ZERO) == ZERO and not longest)
            and voted(committee, seal["votes"], seal.get("fast"), lambda v: statement(seal, root, v.get("path"))))


def granted(grant, identity, key, until):
    return (bool(grant) and (grant["identity"], grant["use"], grant["key"]) == (identity, "sign", key) and (grant.get("until") or until) >= until
            and signed(identity, H("grant", canonical("Grant", grant, signature=False)), grant["signature"]))


def all_granted(grants, committee, until):
    return len(grants or []) == len(committee["members"]) and all(granted(g, m["identity"], m["key"], until) for g, m in zip(grants, committee["members"]))


def genuine(charter):
    committee, until = charter["committee"], charter["until"]
    id = raw(committee_id(committee))
    return (all_granted(charter["grants"], committee, until) and voted(committee, charter["founders"], True, lambda _: H("founding", id))
            and voted(committee, charter["renewers"], False, lambda _: H("charter", id, uint(until))))


def valid_receipt(r, identity):
    """For a verifier that expects this identity of the receiver's wallet."""
    terms = r["terms"]
    return (terms["details"] == H("details", canonical("Details", r["details"])) and accepted(terms, r["acceptance"])
            and granted(r.get("grant"), identity, terms["receiver"], terms["deadline"])
            and (terms["mode"] == "universal" or certifies(r.get("certificate"), r.get("committee"), terms, True)
                 and all_granted(r.get("grants"), r["committee"], terms["deadline"])))


def flat(escrow, private=False):
    """An escrow in one level, with its route only if that is wanted."""
    p = escrow["prepare"]
    return p["slot"] | (private and (p["route"] or dict(letters=[])) or {}) | dict(
        id=escrow["id"], payee=p["payee"], amount=p["amount"], terms=p["terms"] or PLAIN, expiry=p["expiry"], state=escrow["state"], cursor=escrow["cursor"],
        prepared=escrow["prepared_at"], settled=escrow["settled_at"], acceptance=escrow["acceptance"], proof=escrow["certificate"])


def private_key(file):
    return Ed25519PrivateKey.from_private_bytes(raw(file.read_text().strip()))


def tls_context(folder, side=ssl.PROTOCOL_TLS_CLIENT):
    """One end of a link, as the member whose key is in this folder."""
    key = private_key(folder / "key")
    name, now, day = x509.Name([]), datetime.datetime.now(), datetime.timedelta(days=2)
    certificate = x509.CertificateBuilder(name, name, key.public_key(), 1, now - day, now + day).sign(key, None)
    pem = serialization.Encoding.PEM
    (folder / "key.pem").write_bytes(certificate.public_bytes(pem) + key.private_bytes(
        pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()))
    context = ssl.SSLContext(side)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols(["relay/5"])
    context.load_cert_chain(folder / "key.pem")
    return context


class Link:
    """One connection, most often to a replica as its ledger's operator."""

    def __init__(self, address, context):
        self.address, self.context = address, context

    async def __aenter__(self):
        self.reader, self.writer = await asyncio.open_connection(*self.address.split(":"), ssl=self.context)
        return self

    async def __aexit__(self, *_):
        self.writer.transport.abort()

    def send(self, **message):
        data = encode("Envelope", message)
        self.writer.write(len(data).to_bytes(4, "big") + data)

    async def receive(self, cache=False):
        """Returns the name of the message, and its fields."""
        data = await self.reader.readexactly(int.from_bytes(await self.reader.readexactly(4), "big"))
        if not cache:
            return reader("Envelope")(data).popitem()
        digest = hashlib.sha256(data).digest()
        if digest not in PAGES:
            PAGES[digest] = reader("Envelope")(data).popitem()
        return PAGES[digest]

    async def request(self, want, **body):
        self.send(request=dict(tag=1, body=body))
        while True:
            name, reply = await self.receive(cache=True)
            if name == "reply":
                if reply["refusal"] == "busy":
                    await asyncio.sleep(0.05)
                    return await self.request(want, **body)
                if reply["refusal"] or want not in reply["body"]:
                    raise OSError(f"refused: {reply['refusal']}")
                return reply["body"][want]

    async def export(self):
        """Everything that this replica holds."""
        charters, escrows, balances, page = {}, {}, {}, dict(next=0, more=True)
        while page["more"]:
            page = await self.request("page", export=dict(after=page["next"]))
            charters |= {committee_id(c["committee"]): c for c in page["charters"]}
            page["flat"] = page.get("flat") or {e["id"]: flat(e) for e in page["escrows"]}
            page["escrows"] = ()
            escrows |= page["flat"]
        after, page = "", dict(more=True)
        while page["more"]:
            page = await self.request("balances", export_balances=dict(after=after))
            balances |= {b["account"]: [b["available"], b["held"]] for b in page["accounts"]}
            after = page["accounts"][-1]["account"] if page["accounts"] else after
        return dict(charters=charters, escrows=escrows, balances=balances, cursor=page["cursor"])

    async def watch(self, after, account="", window=False):
        """Yields the escrows that this replica shows as committed, whenever it leads. With a window, it uses flow control."""
        self.send(hello={})
        while True:
            name, m = await self.receive()
            if name == "leading" and m["term"]:
                self.send(watch=dict(stream=1, after=after(), account=account))
                if window:
                    self.send(taken=dict(stream=1))
            elif name == "taken":
                self.send(taken=m)
            elif name == "changes":
                yield [flat(e, private=bool(account)) for e in m["escrows"]]
