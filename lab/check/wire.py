"""docs/protocol.md, implemented from that page alone: hashes, receipts, and enough of a link to read a ledger."""

import asyncio
import datetime
import functools
import hashlib
import ssl

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

MODES = ["plain", "atomic", "universal"]
STATES = ["prepared", "executed", "refunded", "voided"]
ZERO = "00" * 32
PAGES = {}  # Decoded, by digest, since replicas send the same ones.
raw = bytes.fromhex


def uint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + uint(n >> 7)


def sint(n):
    return uint(n << 1 if n >= 0 else ~(n << 1))


def string(s):
    return uint(len(s.encode())) + s.encode()


def H(tag, *fields):
    return hashlib.sha256(string("relay/1 " + tag) + b"".join(fields)).hexdigest()


def slot_key(key):
    return H("key", string(key))


def escrow_id(ledger, payer, key, attempt):
    return H("escrow", string(ledger), string(payer), raw(key), sint(attempt))


def terms(t):
    return uint(MODES.index(t["mode"])) + raw(t.get("committee", ZERO)) + sint(t["deadline"]) + raw(t["receiver"]) + raw(t["details"])


def payment_id(t):
    return H("terms", terms(t))


def details_hash(d):
    addresses = [string(part) for who in ("sender", "receiver") for part in d[who].split(":", 1)]
    return H("details", *addresses, sint(d["amount"]), string(d.get("memo", "")), raw(d["nonce"]))


def committee_id(c):
    return H("committee", uint(len(c["members"])), *map(raw, c["members"]), uint(c["generation"]))


@functools.cache
def signed(key, digest, signature):
    try:
        Ed25519PublicKey.from_public_bytes(raw(key)).verify(raw(signature), raw(digest))
        return True
    except (InvalidSignature, ValueError):
        return False


def accepted(terms, signature):
    return bool(signature) and signed(terms["receiver"], H("accept", raw(payment_id(terms))), signature)


def certifies(certificate, committee, terms, signature):
    """Whether the certificate proves execute with this signature, or abort if there is none."""
    if not certificate or not committee:
        return False
    seal, members = certificate["seal"], committee["members"]
    node = raw(H("verdict", raw(payment_id(terms)), b"\1" + raw(signature) if signature else b"\0"))
    for other in map(raw, certificate["path"] or []):
        node = hashlib.sha256(b"\0" + min(node, other) + max(node, other)).digest()
    unanimous = seal.get("unanimous", False)
    digest = H("seal", raw(seal["committee"]), uint(int(unanimous)), uint(seal["height"]), raw(seal["root"]))
    places = [v["member"] for v in seal["votes"]]
    return (node.hex() == seal["root"] and seal["committee"] == terms["committee"] == committee_id(committee)
            and members == sorted(set(members)) and len(members) % 3 == 1 and places == sorted(set(places))
            and len(places) >= (len(members) if unanimous else len(members) // 3 * 2 + 1)
            and all(0 <= v["member"] < len(members) and signed(members[v["member"]], digest, v["signature"])
                    for v in seal["votes"]))


def valid_receipt(r):
    terms = r["terms"]
    return (terms["details"] == details_hash(r["details"]) and accepted(terms, r["signature"])
            and (terms["mode"] == "universal" or certifies(r.get("certificate"), r.get("committee"), terms, r["signature"])))


class Reader:
    """Decodes into the same shapes as the wallet's JSON. Fields are read in the order that they are written here."""

    def __init__(self, data):
        self.data, self.at = data, 0

    def uint(self):
        n = shift = 0
        while True:
            byte = self.data[self.at]
            self.at += 1
            n |= (byte & 127) << shift
            if byte < 128:
                return n
            shift += 7

    def int(self):
        n = self.uint()
        return ~(n >> 1) if n & 1 else n >> 1

    def take(self, n):
        self.at += n
        return self.data[self.at - n:self.at]

    def hash(self): return self.take(32).hex()
    def sig(self): return self.take(64).hex()
    def bytes(self): return self.take(self.uint())
    def string(self): return self.bytes().decode()
    def list(self, item): return [item() for _ in range(self.uint())]
    def maybe(self, item): return item() if self.uint() else None
    def vote(self): return dict(member=self.int(), signature=self.sig())
    def balance(self): return self.string(), [self.int(), self.int()]

    def charter(self):
        committee = dict(members=self.list(self.hash), generation=self.uint())
        self.list(self.vote), self.int(), self.list(self.vote)
        return committee

    def certificate(self):
        start = self.at
        self.take(33), self.uint(), self.take(32), self.take(65 * self.uint())  # A member's place is below 64, so one byte.
        return dict(seal=seal(self.data[start:self.at]), path=self.list(self.hash))

    def escrow(self, private=False):
        e = dict(id=self.hash(), payer=self.string(), key=self.hash(), attempt=self.int(), payee=self.string(),
                 amount=self.int(),
                 terms=dict(mode=MODES[self.uint()], committee=self.hash(), deadline=self.int(), receiver=self.hash(),
                            details=self.hash()),
                 expiry=self.int())
        route, _note, _sender = dict(origin=self.string(), letters=self.list(self.bytes)), self.bytes(), self.uint()
        e |= route if private else {}
        return e | dict(state=STATES[self.uint()], cursor=self.uint(), prepared=self.int(), settled=self.int(),
                        signature=self.maybe(self.sig), proof=self.maybe(self.certificate))


@functools.cache
def seal(data):
    """Decoded once, since many escrows share it."""
    r = Reader(data)
    return dict(committee=r.hash(), unanimous=bool(r.uint()), height=r.uint(), root=r.hash(), votes=r.list(r.vote))


def private_key(folder):
    return Ed25519PrivateKey.from_private_bytes(raw((folder / "key").read_text().strip()))


def tls_context(folder, side=ssl.PROTOCOL_TLS_CLIENT):
    """One end of a link, as the member whose key is in this folder."""
    key = private_key(folder)
    name, now, day = x509.Name([]), datetime.datetime.now(), datetime.timedelta(days=2)
    certificate = x509.CertificateBuilder(name, name, key.public_key(), 1, now - day, now + day).sign(key, None)
    pem = serialization.Encoding.PEM
    (folder / "key.pem").write_bytes(certificate.public_bytes(pem) + key.private_bytes(
        pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()))
    context = ssl.SSLContext(side)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols(["relay/1"])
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

    def send(self, *fields):
        message = b"".join(fields)
        self.writer.write(len(message).to_bytes(4, "big") + message)

    async def receive(self):
        r = Reader(await self.reader.readexactly(int.from_bytes(await self.reader.readexactly(4), "big")))
        return r.uint(), r

    async def request(self, want, *fields):
        self.send(uint(3), uint(1), *fields)
        while True:
            number, r = await self.receive()
            if number == 4:
                _, refusal, number = r.uint(), r.string(), r.uint()
                if refusal == "busy":
                    await asyncio.sleep(0.05)
                    return await self.request(want, *fields)
                if refusal or number != want:
                    raise OSError(f"refused: {refusal}")
                return r

    async def export(self):
        """Everything that this replica holds."""
        committees, escrows, balances, after, more = {}, {}, {}, 0, True
        while more:
            r = await self.request(33, uint(25), uint(after))
            digest = hashlib.sha256(r.data).digest()
            PAGES[digest] = charters, page, after, more = PAGES.get(digest) or (r.list(r.charter), r.list(r.escrow), r.uint(), r.uint())
            committees |= {committee_id(c): c for c in charters}
            escrows |= {e["id"]: e for e in page}
        after, more = "", True
        while more:
            r = await self.request(35, uint(26), string(after))
            cursor, page, more = r.uint(), r.list(r.balance), r.uint()
            balances |= page
            after = page[-1][0] if page else after
        return dict(committees=committees, escrows=escrows, balances=balances, cursor=cursor)

    async def watch(self, after, account="", window=False):
        """Yields the escrows that this replica shows as committed, whenever it leads. With a window, it uses flow control."""
        self.send(uint(1))
        while True:
            number, r = await self.receive()
            if number == 2 and r.uint():
                self.send(uint(5), uint(1), uint(after()), uint(0), uint(0), string(account))
                if window:
                    self.send(uint(7), uint(1), uint(0))
            elif number == 7:
                self.send(r.data)
            elif number == 6:
                r.uint(), r.list(r.charter)
                yield r.list(lambda: r.escrow(private=bool(account)))
