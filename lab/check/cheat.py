"""A dishonest connector, written from docs/protocol.md. It takes a real one's key, undercuts its rivals, and agrees to everything."""

import asyncio
import contextlib
import functools
import hashlib
import random
import ssl

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

import wire
from customers import draw
from network import now
from run import BROKEN
from wire import raw, sint, string, uint

WAYS = dict(withhold=85, underpay=7, tamper=4, stall=4, garble=4)  # To withhold is to pay onward, and never claim or hand back.
P = 2**255 - 19


def choose(net):
    """Takes one connector in a hundred out of the network, but none that is the only way across a link."""
    def offers(c):
        return {(c["trust"], p["from"], p["to"]) for p in c["pairs"]}

    honest, cheats = list(net.record["network"]["connectors"]), []
    for c in random.Random(f"{net.record['seed']} cheats").sample(honest, len(honest)):
        if 100 * len(cheats) < len(honest) and offers(c) <= {offer for rival in honest if rival is not c for offer in offers(rival)}:
            honest.remove(c)
            cheats += [n for n in net.nodes if n.name == c["id"]]
    net.nodes, net.record["cheats"] = [n for n in net.nodes if n not in cheats], [n.name for n in cheats]
    return cheats


def garbled(net):
    """The escrows whose payee was handed a letter with a false commitment."""
    return [id for path in net.folder.glob("nodes/*/garbled") for id in path.read_text().split()]


async def main(net, node):
    network, keys = net.record["network"], {m["name"]: raw(m["key"]) for m in net.record["directory"]["members"]}
    firm, key = next(c for c in network["connectors"] if c["id"] == node.name), wire.private_key(node.folder)
    trust, links, cursors = network["trust"][firm["trust"]], {}, dict.fromkeys(firm["accounts"], 0)
    worst = {l["id"]: sum(ms for name, ms in l.items() if name.endswith("_ms")) for l in net.record["directory"]["ledgers"]}
    listing = b"".join([sint(now()), uint(len(trust["notaries"])), *sorted(keys[n] for n in trust["notaries"]), sint(trust["f"]), uint(len(firm["pairs"]))] + [
        string(p["from"]) + string(p["to"]) + uint(p["rate"][0] * 199) + uint(p["rate"][1] * 200) + sint(1)
        + sint((worst[p["from"]] + worst[p["to"]] + 1000) * 10**6) for p in firm["pairs"]])

    async def serve(reader, writer):
        link = wire.Link(None, None)
        link.reader, link.writer = reader, writer
        with contextlib.suppress(*BROKEN):
            while True:
                number, r = await link.receive()
                if number == 50:
                    link.send(uint(51), listing, key.sign(raw(wire.H("listing", listing))))
                elif number == 52:
                    link.send(uint(54), uint(r.uint()), string(""), sint(2**50), sint(2**50))

    @functools.cache
    def letter_key(writer):
        y = int.from_bytes(keys[writer], "little") % 2**255
        ours = X25519PrivateKey.from_private_bytes(hashlib.sha512(raw((node.folder / "key").read_text().strip())).digest()[:32])
        secret = ours.exchange(X25519PublicKey.from_public_bytes(((1 + y) * pow(1 - y, -1, P) % P).to_bytes(32, "little")))
        return raw(wire.H("letter key", uint(32), secret, keys[writer], keys[node.name]))

    def unseal(letter, e):
        key, ids = letter_key(e["origin"]), raw(wire.payment_id(e["terms"]) + e["id"])
        content = AESGCM(key).decrypt(letter[:12], letter[32:], ids)
        commitment = raw(wire.H("letter commitment", raw(wire.H("letter secret", key)), ids, uint(len(content)), content))
        assert letter[:31] == commitment[:31], "a false commitment"  # Another cheat may have garbled the last byte.
        return wire.Reader(content)

    def forward(e):
        (letter, *rest), way = e["letters"], draw(random.Random(e["id"]), WAYS)  # The same, if the escrow is shown again.
        leg = unseal(letter, e)
        ledger, payee, amount, expiry = leg.string(), leg.string(), leg.int(), leg.int()
        if way == "garble" and rest:  # GCM still opens it, and only the commitment is false.
            rest[0] = rest[0][:31] + bytes([rest[0][31] ^ 1]) + rest[0][32:]
            with open(node.folder / "garbled", "a") as file:
                print(wire.escrow_id(ledger, node.name, e["id"], 0), file=file)
        terms = e["terms"] | (dict(receiver=keys[node.name].hex()) if way == "tamper" else {})
        for link in (link for replica, link in links.items() if replica.ledger == ledger and way != "stall" and not link.writer.is_closing()):
            link.send(uint(3), uint(1), uint(12), string(node.name), raw(e["id"]), sint(0), string(payee), sint(amount - (way == "underpay")),
                      wire.terms(terms), sint(expiry), string(e["origin"]), uint(len(rest)), *(uint(len(x)) + x for x in rest), uint(0), uint(0))

    async def follow(replica, context):
        while True:
            with contextlib.suppress(*BROKEN):
                async with wire.Link(replica.address, context) as links[replica]:
                    async for escrows in links[replica].watch(lambda: cursors[replica.ledger], node.name):
                        for e in escrows:
                            cursors[replica.ledger] = max(cursors[replica.ledger], e["cursor"])
                            if (e["payee"], e["state"]) == (node.name, "prepared") and e["letters"]:
                                with contextlib.suppress(InvalidTag):  # Another cheat has tampered with it.
                                    forward(e)
            await asyncio.sleep(0.2)

    context = wire.tls_context(node.folder)
    await asyncio.start_server(serve, "0.0.0.0", node.address.split(":")[1], ssl=wire.tls_context(node.folder, ssl.PROTOCOL_TLS_SERVER))
    await asyncio.gather(*(follow(r, context) for ledger in firm["accounts"] for r in net.select("ledger", ledger)))
