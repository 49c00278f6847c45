#!/usr/bin/env python3
"""The least connector that docs/protocol.md allows. It shares no code with the real one, and uses nothing that the page does not say.

    connector.py NAME KEY_FOLDER DIRECTORY_JSON PRICES_JSON

The prices are {"trust": {"notaries": [NAME], "f": F}, "pairs": [{"from", "to", "num", "den", "fee"}]}.
It ignores Lock, rations nothing, bounds nothing and never updates its directory, so it is not for a real network.
"""

import asyncio
import contextlib
import hashlib
import itertools
import json
import pathlib
import secrets
import ssl
import sys
import time

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms

sys.path.insert(0, str(pathlib.Path(__file__).parent / "../check"))
import wire
from schema import canonical, raw, reader

NOW, MAX_AMOUNT = 2**64 - 1, 2**53 - 1
DOWNTIME, MAX_HOLD = 2 * 10**6, 600 * 10**6  # In µs, as all times are.
BROKEN = (OSError, EOFError)


def now():
    return time.time_ns() // 1000


def revoked(entry, key):
    return any(r["key"] == key for r in entry.get("revocations") or [])


def current(entry, use, key):
    return not revoked(entry, key) and any((g["use"], g["key"]) == (use, key) and (g.get("until") or NOW) >= now() for g in entry["grants"])


def safe_gap(into, out):
    """The sum under "Listings", from the two ledgers' entries."""
    a, b = ({bound: entry["abilities"][f"{bound}_ns"] // 1000 for bound in ("message", "commit", "failover", "skew")} for entry in (into, out))
    recovery = 9 * b["message"] + 2 * b["commit"] + 7 * a["message"] + a["commit"] + 6 * max(a["message"], b["message"])
    return sum(b.values()) + DOWNTIME + sum(a.values()) + recovery


def letter_key(seed, writer, own):
    p, y = 2**255 - 19, int.from_bytes(raw(writer), "little") % 2**255
    theirs = X25519PublicKey.from_public_bytes(((1 + y) * pow(1 - y, -1, p) % p).to_bytes(32, "little"))
    secret = X25519PrivateKey.from_private_bytes(hashlib.sha512(seed).digest()[:32]).exchange(theirs)
    return raw(wire.H("letter key", canonical("bytes", secret), canonical("Key", writer), canonical("Key", own)))


async def messages(source, link):
    """Yields what a peer sends, but for its echoes, which every node answers."""
    while True:
        name, m = await source.receive()
        if name == "echo" and not m["answer"]:
            link.send(echo=m | dict(answer=True, clock=now()))
        else:
            yield name, m


def dialling(folder, key):
    """TLS that proves who we are only to the holder of a key, or whoever we dial could pass that on: "Links"."""

    class Checked(ssl.SSLObject):
        def do_handshake(self):
            super().do_handshake()  # Our proof is now in a buffer, which is sent only if this returns.
            shown = x509.load_der_x509_certificate(self.getpeercert(binary_form=True)).public_key()
            if not isinstance(shown, Ed25519PublicKey) or shown.public_bytes_raw().hex() != key:
                raise ssl.SSLError("another member has answered")

    context = wire.tls_context(folder)
    context.sslobject_class = Checked
    return context


async def keep_dialling(node, folder, talk):
    context = dialling(folder, node["key"])
    while True:
        with contextlib.suppress(*BROKEN):
            async with wire.Link(node["address"], context) as link:
                await talk(link)
        await asyncio.sleep(0.2)


class Ledger:
    """Our end of a ledger: "Talking to a ledger"."""

    def __init__(self, entry, connector):
        self.entry, self.name, self.connector = entry, entry["name"], connector
        self.leader, self.term, self.cursor, self.balance = None, 0, NOW, 0
        self.live = asyncio.Event()
        self.tags, self.unanswered = itertools.count(1), {}
        self.settlements = {}  # Futures, by the ID of an outgoing escrow.

    async def talk(self, link):
        """A replica that has dialled us too answers on that connection. A secret number in an echo shows which it is."""
        number = secrets.randbits(63) + 1
        self.connector.echoes[number] = lambda called: self.follow(link, called)
        link.send(echo=dict(number=number))
        try:
            await self.follow(link, link)
        finally:
            del self.connector.echoes[number]

    async def follow(self, link, source):
        link.send(hello={})  # Afresh for each source, since what came on it before was not believed.
        async for name, m in messages(source, link):
            if name == "leading" and m["term"] >= max(self.term, 1):
                self.leader, self.term = link, m["term"]
                link.send(watch=dict(stream=self.term, after=self.cursor, held=True, account=self.connector.name))
                for tag, (body, _) in self.unanswered.items():
                    link.send(request=dict(tag=tag, body=body))
            elif name == "reply" and m["tag"] in self.unanswered:
                self.unanswered.pop(m["tag"])[1].set_result(m)
            elif name == "changes" and m["stream"] == self.term:
                self.changed(m)

    def changed(self, m):
        self.cursor = m["cursor"]
        if m["live"]:
            self.balance = m["balance"]
            self.live.set()
        for charter in m["charters"]:
            self.connector.learn(charter)
        for e in (wire.flat(e, private=True) for e in m["escrows"]):
            if e["state"] == "prepared" and e["payee"] == self.connector.name:
                self.connector.arrived(e | dict(ledger=self.name))
            elif e["state"] != "prepared" and e["id"] in self.settlements:
                self.settlements.pop(e["id"]).set_result(e)

    async def request(self, **body):
        """Returns the refusal, and the escrow that the reply has, if any."""
        await self.live.wait()
        while True:
            tag, answer = next(self.tags), asyncio.Future()
            self.unanswered[tag] = body, answer
            self.leader.send(request=dict(tag=tag, body=body))
            reply = await answer
            if reply["refusal"] != "busy":
                escrow = (reply["body"] or {}).get("escrow")
                return reply["refusal"], escrow and wire.flat(escrow)
            await asyncio.sleep(0.05)


class Connector:
    def __init__(self, name, folder, directory, prices):
        self.name, self.folder, self.key = name, folder, wire.private_key(folder / "key")
        self.public = self.key.public_key().public_bytes_raw().hex()
        self.firms = {entry["name"]: entry for entry in directory["entries"]}
        self.pairs = {(p["from"], p["to"]): p | dict(gap=safe_gap(self.firms[p["from"]], self.firms[p["to"]])) for p in prices["pairs"]}
        self.trust = dict(notaries=[self.firms[n]["identity"] for n in prices["trust"]["notaries"]], f=prices["trust"]["f"])
        self.listing = dict(issued=now(), trust=self.trust, pairs=list(self.pairs.values()))
        self.listing["signature"] = wire.sign(self.key, wire.H("listing", canonical("Listing", self.listing, signature=False)))
        self.ledgers = {name: Ledger(self.firms[name], self) for pair in self.pairs for name in pair}
        self.wallets, self.charters = {}, {}
        self.echoes = {}  # What reads a connection on which one of these numbers comes back.
        self.forwards = set()  # The IDs of the incoming escrows that we have taken on.
        self.consents = {}  # By the ID of the incoming escrow: the wallet, and the message.

    async def run(self):
        address = self.firms[self.name]["nodes"][0]["address"].split(":")
        async with await asyncio.start_server(self.accept, *address, ssl=wire.tls_context(self.folder, ssl.PROTOCOL_TLS_SERVER)), asyncio.TaskGroup() as self.tasks:
            for ledger in self.ledgers.values():
                for node in ledger.entry["nodes"]:
                    if not node["name"].endswith("/operator"):
                        self.tasks.create_task(keep_dialling(node, self.folder, ledger.talk))
            for firm in self.firms.values():
                if firm["role"] == "wallet":
                    self.tasks.create_task(keep_dialling(firm["nodes"][0], self.folder, lambda link, name=firm["name"]: self.talk(link, name)))

    async def accept(self, *ends):
        # Python's TLS cannot ask for a certificate that it does not know. So a caller is nobody, and nothing that it says moves money, until it returns an echo.
        link = wire.Link(None, None)
        link.reader, link.writer = ends
        with contextlib.suppress(*BROKEN):
            await self.talk(link)

    async def talk(self, link, wallet=None):
        if wallet:
            self.wallets[wallet] = link
        async for name, m in messages(link, link):
            if name == "echo" and m["number"] in self.echoes:
                await self.echoes[m["number"]](link)
            elif name == "watch_listing":
                for ledger in self.ledgers.values():
                    await ledger.live.wait()  # Until then we know no balance, and would refuse everything.
                link.send(listing=self.listing)
            elif name == "charter":
                self.learn(m)
            elif name == "propose":
                out = m["leg"]["out"]
                room = self.ledgers[out["ledger"]].balance if out["ledger"] in self.ledgers else 0
                link.send(answer=dict(tag=m["tag"], refusal=self.judge(m["terms"], m["in"], out), room=room, share=room))
            elif name == "remind":
                for to, consented in self.consents.values():
                    if consented["payment"] == m["payment"]:
                        self.tell(to, consented=consented)

    def tell(self, wallet, **message):
        if wallet in self.wallets:
            self.wallets[wallet].send(**message)

    def learn(self, charter):
        id, members = wire.committee_id(charter["committee"]), charter["committee"]["members"]
        trusted = len(members) // 3 >= self.trust["f"] and all(m["identity"] in self.trust["notaries"] for m in members)
        if trusted and charter["until"] > self.charters.get(id, dict(until=0))["until"] and wire.genuine(charter):
            self.charters[id] = charter

    def judge(self, terms, into, out):
        """The checks of "Forwarding". The outgoing ledger makes those of form, and the directory's are in `stale`."""
        pair, charter, atomic = self.pairs.get((into["ledger"], out["ledger"])), self.charters.get(terms["committee"]), terms["mode"] == "atomic"
        if not pair:
            return "no_such_pair"
        if atomic and not charter:
            return "untrusted_committee"
        if atomic and charter["until"] < terms["deadline"]:
            return "no_charter"
        if not 0 < out["amount"] <= MAX_AMOUNT:
            return "bad_amount"
        if into["amount"] < -(-out["amount"] * pair["num"] // pair["den"]) + pair["fee"]:
            return "price_too_low"
        if terms["deadline"] <= now() or not atomic and (out["expiry"] <= now() or into["expiry"] - out["expiry"] < pair["gap"]):
            return "too_little_time"
        if max(terms["deadline"], out["expiry"]) > now() + MAX_HOLD:
            return "too_much_time"
        return "no_liquidity" if out["amount"] > self.ledgers[out["ledger"]].balance else ""

    def stale(self, e, leg, writer):
        """Whether a payment rests on a key that is no longer good for new business."""
        identified = {firm["identity"]: firm for firm in self.firms.values()}
        members = self.charters[e["terms"]["committee"]]["committee"]["members"] if e["terms"]["mode"] == "atomic" else []
        return (not current(self.firms[e["origin"]], "letter", writer) or revoked(self.firms.get(leg["destination"] + "/wallet", {}), e["terms"]["receiver"])
                or sum(revoked(identified[m["identity"]], m["key"]) for m in members) > len(members) // 3)

    def open(self, e):
        """Returns the leg in an escrow's first letter and its writer's key, or nothing."""
        ids = raw(wire.payment_id(e["terms"]) + e["id"])
        for letter, grant in itertools.product(e["letters"][:1], self.firms.get(e.get("origin"), {}).get("grants") or []):
            with contextlib.suppress(ValueError, LookupError):
                key = letter_key(self.key.private_bytes_raw(), grant["key"], self.public)
                content = Cipher(algorithms.ChaCha20(raw(wire.H("sealing cipher", key)), bytes(4) + letter[:12]), None).decryptor().update(letter[16:])
                tag = wire.H("sealed", raw(wire.H("sealing tag", key)), ids, canonical("bytes", e["stub"]), canonical("bytes", content))
                if grant["use"] == "letter" and secrets.compare_digest(letter[:16], raw(tag)[:16]) and (leg := reader("Leg")(content))["out"]:
                    return leg, grant["key"]
        return None, None

    def arrived(self, e):
        if e["id"] not in self.forwards:
            self.forwards.add(e["id"])
            self.tasks.create_task(self.carry(e))

    def consent(self, e, leg):
        payment, link = wire.payment_id(e["terms"]), wire.link(e, leg["out"])
        signature = wire.sign(self.key, wire.H("consents", raw(wire.H("consent", raw(payment), raw(link)))))
        wallet, consented = leg["destination"] + "/wallet", dict(payment=payment, consent=dict(key=self.public, link=link, proof=dict(signature=signature)))
        self.consents[e["id"]] = wallet, consented
        self.tell(wallet, consented=consented)

    async def carry(self, e):
        """Takes an incoming escrow to its end. It treats each as one from before a restart, so it needs no other path for those."""
        leg, writer = self.open(e)
        if leg and wire.parallel(e["terms"]) and leg["consent"] == self.public:
            self.consent(e, leg)
        home, slot = self.ledgers[e["ledger"]], dict(payer=self.name, key=wire.onward_key(e))
        named = self.ledgers.get(leg["out"]["ledger"]) if leg else None
        # Listen first, or the slot could settle between our reading it and our listening.
        ids = {ledger: wire.escrow_id(ledger.name, **slot) for ledger in self.ledgers.values()}
        settled = {ledger: ledger.settlements.setdefault(id, asyncio.Future()) for ledger, id in ids.items()}
        found = {ledger: (await ledger.request(find=slot))[1] for ledger in ids}
        filled = {ledger: out for ledger, out in found.items() if out}
        if not filled:
            filled = {named or home: await self.forward(e, leg, writer, named or home, slot)}

        async def settle(ledger, out):
            if not out or out["state"] == "prepared":
                out = await settled[ledger]
            if e["terms"]["mode"] == "universal" and out["state"] == "executed":
                await home.request(claim=dict(escrow=e["id"], signature=out["acceptance"]["signature"]))
            elif e["terms"]["mode"] == "universal" and ledger is named and len(filled) == 1:
                await home.request(hand_back=dict(escrow=e["id"]))

        await asyncio.gather(*(settle(ledger, out) for ledger, out in filled.items()))
        for ledger, id in ids.items():
            ledger.settlements.pop(id, None)
        self.consents.pop(e["id"], None)
        self.forwards.remove(e["id"])

    async def forward(self, e, leg, writer, ledger, slot):
        """Fills the onward slot or voids it. It returns what is there, or nothing if that is our new escrow."""
        refusal = "bad_letter" if not leg else self.judge(e["terms"], e, leg["out"]) or ("revoked" if self.stale(e, leg, writer) else "")
        if not refusal and e["terms"]["mode"] == "atomic":
            refusal, _ = await ledger.request(charter=self.charters[e["terms"]["committee"]])
        if not refusal:
            route = dict(origin=e["origin"], letters=e["letters"][1:], stub=e.get("stub", b""))
            refusal, out = await ledger.request(prepare=leg["out"] | dict(slot=slot, terms=e["terms"], route=route, sender=leg["sender"] % 16384))
            if not refusal:
                return out
        _, out = await ledger.request(void=dict(slot=slot))
        if out and out["state"] == "voided":
            self.tell(e.get("origin"), progress=dict(payment=wire.payment_id(e["terms"]), refusal=refusal))
        return out


if __name__ == "__main__":
    name, (folder, directory, prices) = sys.argv[1], map(pathlib.Path, sys.argv[2:])
    asyncio.run(Connector(name, folder, json.loads(directory.read_text()), json.loads(prices.read_text())).run())
