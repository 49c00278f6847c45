"""A dishonest connector, written from docs/protocol.md. It takes a real one's key, undercuts its rivals, and agrees to everything."""

import asyncio
import contextlib
import functools
import hashlib
import random
import ssl

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms

import wire
from customers import draw
from network import BROKEN, now
from schema import canonical, raw, reader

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


async def main(net, node, host="0.0.0.0"):
    network, members = net.record["network"], {m["name"]: m for m in net.record["directory"]["members"]}
    firm, key = next(c for c in network["connectors"] if c["id"] == node.name), wire.private_key(node.folder / "key")
    trust, links, wallets, cursors = network["trust"][firm["trust"]], {}, {}, dict.fromkeys(firm["accounts"], 0)
    worst = {l["id"]: sum(ms for name, ms in l.items() if name.endswith("_ms")) for l in net.record["directory"]["ledgers"]}
    listing = dict(issued=now(), trust=dict(notaries=sorted(members[n]["identity"] for n in trust["notaries"]), f=trust["f"]), pairs=[
        p | dict(num=p["rate"][0] * 199, den=p["rate"][1] * 200, fee=1, gap=(worst[p["from"]] + worst[p["to"]] + 1000) * 1000) for p in firm["pairs"]])
    listing["signature"] = wire.sign(key, wire.H("listing", canonical("Listing", listing, signature=False)))

    async def serve(*ends):
        link = wire.Link(None, None)
        link.reader, link.writer = ends
        await answer(link)

    async def answer(link):
        with contextlib.suppress(*BROKEN):
            while True:
                name, m = await link.receive()
                if name == "watch_listing":
                    link.send(listing=listing)
                    for ledger in firm["accounts"]:
                        link.send(room=dict(ledger=ledger, room=2**50, share=2**50, prompt=2**50))
                elif name == "propose":
                    link.send(answer=dict(tag=m["tag"], room=2**50, share=2**50))
                elif name == "echo" and not m["answer"]:
                    link.send(echo=m | dict(answer=True))

    @functools.cache
    def letter_key(writer):
        y = int.from_bytes(raw(members[writer]["key"]), "little") % 2**255
        ours = X25519PrivateKey.from_private_bytes(hashlib.sha512(raw((node.folder / "key").read_text().strip())).digest()[:32])
        secret = ours.exchange(X25519PublicKey.from_public_bytes(((1 + y) * pow(1 - y, -1, P) % P).to_bytes(32, "little")))
        return raw(wire.H("letter key", canonical("bytes", secret), *(canonical("Key", members[name]["key"]) for name in (writer, node.name))))

    def unseal(letter, e):
        key, ids = letter_key(e["origin"]), raw(wire.payment_id(e["terms"]) + e["id"])
        content = Cipher(algorithms.ChaCha20(raw(wire.H("sealing cipher", key)), bytes(4) + letter[:12]), None).decryptor().update(letter[16:])
        commitment = raw(wire.H("sealed", raw(wire.H("sealing tag", key)), ids, canonical("bytes", e["stub"]), canonical("bytes", content)))
        if letter[:15] != commitment[:15]:  # Another cheat may have garbled the last byte.
            assert e["payer"] in net.record["cheats"], f"an honest party has passed on a false commitment: {e}"
            raise InvalidTag
        return reader("Leg")(content)

    def forward(e, ledger):
        (letter, *rest), way = e["letters"], draw(random.Random(e["id"]), WAYS)  # The same, if the escrow is shown again.
        leg, slot = unseal(letter, e), dict(payer=node.name, key=wire.onward_key(e))
        out, wallet = leg["out"], wallets.get(leg["destination"])
        if leg["consent"] and wallet and not wallet.writer.is_closing():  # Whatever it does, so that only the next connector's care can stop the payment.
            payment, link = wire.payment_id(e["terms"]), wire.link(e | dict(ledger=ledger), out)
            signature = wire.sign(key, wire.H("consents", raw(wire.H("consent", raw(payment), raw(link)))))
            wallet.send(consented=dict(payment=payment, consent=dict(key=leg["consent"], link=link, proof=dict(signature=signature))))
        if way == "garble" and rest:  # The cipher still opens it, and only the commitment is false.
            rest[0] = rest[0][:15] + bytes([rest[0][15] ^ 1]) + rest[0][16:]
            with open(node.folder / "garbled", "a") as file:
                print(wire.escrow_id(out["ledger"], **slot), file=file)
        terms = e["terms"] | (dict(receiver=members[node.name]["key"]) if way == "tamper" else {})
        prepare = out | dict(slot=slot, amount=out["amount"] - (way == "underpay"), terms=terms, route=dict(origin=e["origin"], letters=rest, stub=e["stub"]))
        for link in (link for replica, link in links.items() if replica.ledger == out["ledger"] and way != "stall" and not link.writer.is_closing()):
            link.send(request=dict(tag=1, body=dict(prepare=prepare)))

    async def follow(replica, context):
        while True:
            with contextlib.suppress(*BROKEN):
                async with wire.Link(replica.address, context) as links[replica]:
                    async for escrows in links[replica].watch(lambda: cursors[replica.ledger], node.name):
                        for e in escrows:
                            cursors[replica.ledger] = max(cursors[replica.ledger], e["cursor"])
                            if (e["payee"], e["state"]) == (node.name, "prepared") and e["letters"]:
                                with contextlib.suppress(InvalidTag):  # Another cheat has tampered with it.
                                    forward(e, replica.ledger)
            await asyncio.sleep(0.2)

    async def call(wallet, context):
        while True:
            with contextlib.suppress(*BROKEN):
                async with wire.Link(wallet.address, context) as wallets[wallet.ledger]:
                    await answer(wallets[wallet.ledger])
            await asyncio.sleep(0.5)

    context = wire.tls_context(node.folder)
    async with await asyncio.start_server(serve, host, node.address.split(":")[1], ssl=wire.tls_context(node.folder, ssl.PROTOCOL_TLS_SERVER)):
        await asyncio.gather(*(call(w, context) for w in net.select("wallet")), *(follow(r, context) for ledger in firm["accounts"] for r in net.select("ledger", ledger)))
