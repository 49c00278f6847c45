"""Customers who make grants, bills and choices, end them just before a fault, and try them again after it."""

import asyncio
import base64
import hashlib
import json
import os
import time
import urllib.parse
from typing import Any

from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from customers import stamp
from network import now

Json = dict[str, Any]
Answer = tuple[int, Any]
FIRST, LAST = 40, 400  # The numbers of the accounts that are kept for sessions.
PRICE = 1000  # Of each bill and each purchase.
AGAIN = (0, 429, 503, 504)


class Unfinished(Exception):
    """A step before the fault did not work, so what depends on it shows nothing."""


async def send(address: str, method: str, url: str, headers: dict[str, str], text: str) -> Answer:
    """Status 0 means that there was no answer. That of a redirect is its target."""
    target = urllib.parse.urlsplit(url)
    lines = [f"{method} {target.path}{'?' * bool(target.query)}{target.query} HTTP/1.0", f"host: {target.netloc}"]
    lines += [f"{name}: {value}" for name, value in (headers | {"content-length": str(len(text))}).items()]
    host, port = address.split(":")
    try:
        async with asyncio.timeout(8):
            reader, writer = await asyncio.open_connection(host, port)
            try:
                writer.write("\r\n".join([*lines, "", text]).encode())
                head, _, body = (await reader.read()).decode().partition("\r\n\r\n")
            finally:
                writer.transport.abort()
        fields = {name.lower(): value for name, _, value in (line.partition(": ") for line in head.split("\r\n"))}
        return int(head.split()[1]), fields.get("location") or (json.loads(body) if body and "json" in fields.get("content-type", "") else body)
    except (OSError, ValueError, IndexError):
        return 0, None


def signature(key: Ed25519PrivateKey, method: str, url: str, token: str, text: str) -> dict[str, str]:
    """The headers of RFC 9421, as the official client of Open Payments sets them."""
    headers = {"authorization": f"GNAP {token}"} if token else {}
    if text:
        digest = base64.b64encode(hashlib.sha512(text.encode()).digest()).decode()
        headers |= {"content-digest": f"sha-512=:{digest}:", "content-length": str(len(text)), "content-type": "application/json"}
    covered = {"@method": method, "@target-uri": url} | headers
    params = f'({" ".join(map(json.dumps, covered))});keyid="main";created={int(time.time())}'
    base = "".join(f'"{name}": {value}\n' for name, value in covered.items()) + f'"@signature-params": {params}'
    return headers | {"signature-input": f"sig1={params}", "signature": f"sig1=:{base64.b64encode(key.sign(base.encode())).decode()}:"}


class Session:
    """Its accounts are its own, so the ledgers show what it spent and was paid. Those on `far` are not to have the fault."""

    def __init__(self, net: Any, fault: str, ledger: str, far: str) -> None:
        self.net, self.key = net, Ed25519PrivateKey.generate()
        self.spender, self.former, self.shop, self.closed, self.wary, self.keen = (self.fresh(ledger) for _ in range(6))
        self.buyer, self.seller = self.fresh(far), self.fresh(far)
        self.at: str | None = None  # The address of a process that is to be asked in place of its ledger's wallet, and only once.
        self.notes: Json = dict(fault=fault, ledger=ledger, armed=False, tries=[], spends={self.former: 0},
                                takes={self.shop: PRICE, self.closed: 0, self.wary: 0})
        net.record["sessions"].append(self.notes)

    def fresh(self, ledger: str) -> str:
        self.net.taken[ledger] += 1
        assert FIRST + self.net.taken[ledger] < LAST, "the run is too long for its accounts"
        return f"{ledger}:{FIRST + self.net.taken[ledger]}"

    def url(self, account: str, path: str) -> str:
        return f"http://{self.net.published[account.split(':')[0]]}{path}"

    def address(self, account: str) -> str:
        return self.url(account, "/op/accounts/" + account.split(":")[1])

    async def request(self, method: str, url: str, headers: dict[str, str], text: str) -> Answer:
        ledger = next(id for id, api in self.net.published.items() if url.startswith(f"http://{api}/"))
        if self.at and ledger == self.notes["ledger"]:
            return await send(self.at, method, url, headers, text)
        for _ in range(40):
            status, answer = await send(self.net.customers.wallets[ledger].api, method, url, headers, text)
            if status not in AGAIN:
                break
            await asyncio.sleep(0.5)
        return status, answer if status else f"no answer to {method} {url}"

    async def native(self, account: str, method: str, path: str, body: Any = None) -> Answer:
        token = self.net.customers.provider[account.split(":")[0]]
        return await self.request(method, self.url(account, "/v1" + path), {"authorization": f"Bearer {token}"}, "" if body is None else json.dumps(body))

    async def signed(self, method: str, url: str, token: str = "", body: Json | None = None) -> Answer:
        text = "" if body is None else json.dumps(body)
        return await self.request(method, url, signature(self.key, method, url, token, text), text)

    def done(self, answer: Answer) -> Any:
        if not 200 <= answer[0] < 400:
            raise Unfinished(answer)
        return answer[1]

    # The steps of Open Payments.

    async def publish(self, account: str, name: str = "main") -> Answer:
        raw = self.key.public_key().public_bytes(serialization.Encoding.Raw, serialization.PublicFormat.Raw)
        return await self.native(account, "PUT", f"/accounts/{account}/keys/{name}", dict(kty="OKP", crv="Ed25519", x=base64.urlsafe_b64encode(raw).decode().rstrip("=")))

    async def grant(self, account: str, access: Json, **more: Json) -> Any:
        return self.done(await self.signed("POST", self.servers[account]["authServer"], body=dict(client=self.address(account), access_token=dict(access=[access]), **more)))

    async def consent(self, account: str, limit: int) -> Any:
        access = dict(type="outgoing-payment", actions=["create", "read", "list"], identifier=self.address(account), limits=dict(debitAmount=self.money(account, limit)))
        asked = await self.grant(account, access, interact=dict(start=["redirect"], finish=dict(method="redirect", uri="https://app.example/done", nonce=os.urandom(8).hex())))
        form = urllib.parse.urlencode(dict(token=self.done(await self.native(account, "GET", f"/accounts/{account}/token")), answer="allow"))
        back = self.done(await self.request("POST", asked["interact"]["redirect"], {"content-type": "application/x-www-form-urlencoded"}, form))
        reference = urllib.parse.parse_qs(urllib.parse.urlsplit(back).query)["interact_ref"][0]
        return self.done(await self.signed("POST", asked["continue"]["uri"], asked["continue"]["access_token"]["value"], dict(interact_ref=reference)))["access_token"]

    def money(self, account: str, value: int) -> Json:
        return dict(assetCode=self.servers[account]["assetCode"], assetScale=self.servers[account]["assetScale"], value=str(value))

    async def resource(self, account: str, kind: str, token: Json, **body: Any) -> Answer:
        return await self.signed("POST", f"{self.servers[account]['resourceServer']}/{kind}", token["value"], dict(walletAddress=self.address(account), **body))

    async def bill(self, account: str, **terms: Json) -> Json:
        token = (await self.grant(account, dict(type="incoming-payment", actions=["create", "read", "complete"])))["access_token"]
        return dict(id=self.done(await self.resource(account, "incoming-payments", token, **terms))["id"], token=token["value"])

    async def quotes(self, account: str, bill: Json, count: int, **terms: Json) -> list[Json]:
        token = (await self.grant(account, dict(type="quote", actions=["create"])))["access_token"]
        return [self.done(await self.resource(account, "quotes", token, receiver=bill["id"], method="ilp", **terms)) for _ in range(count)]

    async def spend(self, account: str, token: Json, quote: Json) -> Answer:
        """Pays a quote, and reads the payment until it has ended."""
        status, payment = await self.resource(account, "outgoing-payments", token, quoteId=quote["id"])
        while status in (200, 201) and payment["metadata"]["relay"]["state"] == "pending":
            await asyncio.sleep(0.1)
            status, payment = await self.signed("GET", payment["id"], token["value"])
        return status, payment

    async def paid(self, account: str, token: Json, quote: Json) -> str:
        payment = self.done(await self.spend(account, token, quote))
        if payment["failed"]:
            raise Unfinished(payment)
        return str(payment["id"])

    async def use(self, account: str, token: Json) -> Answer:
        return await self.signed("GET", self.servers[account]["resourceServer"] + "/outgoing-payments?wallet-address=" + urllib.parse.quote(self.address(account), safe=""), token["value"])

    async def choose(self, account: str, on: bool) -> Answer:
        return await self.native(account, "PUT", f"/accounts/{account}/auto-accept", on)

    # Its three stages.

    async def begin(self) -> None:
        """All this is in the copy of the disk, or the backup, that is put back."""
        accounts = [self.spender, self.former, self.shop, self.closed, self.buyer, self.seller]
        self.servers: Json = {a: self.done(await self.request("GET", self.address(a), {}, "")) for a in accounts}
        for answer in await asyncio.gather(*map(self.publish, accounts), self.publish(self.former, "spare"), self.choose(self.wary, True), self.choose(self.keen, False)):
            self.done(answer)
        self.due, self.shut, till = await asyncio.gather(self.bill(self.shop, incomingAmount=self.money(self.shop, PRICE)),
                                                        self.bill(self.closed, incomingAmount=self.money(self.closed, PRICE)), self.bill(self.seller))
        each = self.money(self.seller, PRICE)
        self.purchases, self.thefts, self.payments, self.lates = await asyncio.gather(
            self.quotes(self.spender, till, 4, receiveAmount=each), self.quotes(self.former, till, 1, receiveAmount=each),
            self.quotes(self.buyer, self.due, 3), self.quotes(self.buyer, self.shut, 1))
        limit = self.notes["spends"][self.spender] = sum(int(q["debitAmount"]["value"]) for q in self.purchases[:2]) + PRICE // 4
        self.limited, self.ample, self.withdrawn = await asyncio.gather(
            self.consent(self.spender, limit), self.consent(self.buyer, 100 * PRICE), self.consent(self.former, 100 * PRICE))
        self.withdrawn_id = self.done(await self.native(self.former, "GET", f"/accounts/{self.former}/grants"))[0]["id"]
        self.revoked, self.rotated = await asyncio.gather(self.consent(self.former, 100 * PRICE), self.consent(self.former, 100 * PRICE))
        for token in (self.withdrawn, self.revoked, self.rotated):
            self.done(await self.use(self.former, token))

    async def end(self) -> None:
        """The fault comes as soon as the last of this is answered."""
        self.first, *_ = await asyncio.gather(*(self.paid(self.spender, self.limited, q) for q in self.purchases[:2]), self.paid(self.buyer, self.ample, self.payments[0]))
        self.successor = self.done(await self.signed("POST", self.rotated["manage"], self.rotated["value"]))["access_token"]
        for answer in await asyncio.gather(
                self.use(self.former, self.successor), self.signed("DELETE", self.revoked["manage"], self.revoked["value"]),
                self.native(self.former, "DELETE", f"/accounts/{self.former}/grants/{self.withdrawn_id}"),
                self.native(self.former, "DELETE", f"/accounts/{self.former}/keys/spare"), self.signed("POST", self.shut["id"] + "/complete", self.shut["token"]),
                self.choose(self.wary, False), self.choose(self.keen, True)):
            self.done(answer)
        self.notes["armed"] = True

    async def spend_a_gift(self) -> None:
        """A restore loses the gift, since it has no hop elsewhere. The payment that it funded is then a break."""
        giver, heir, far = self.fresh(self.notes["ledger"]), self.fresh(self.notes["ledger"]), self.fresh(self.buyer.split(":")[0])
        for sender, receiver, amount in (giver, heir, 900_000), (heir, far, 1_200_000):
            self.done(await self.choose(receiver, True))
            self.done(await self.native(sender, "POST", "/payments", dict(key="gift", sender=sender, receiver=receiver, amount=amount, max_cost=2 * amount)))
            self.done(await self.native(sender, "GET", f"/accounts/{sender}/payments/gift?wait=true"))

    def tried(self, what: str, wanted: bool, answer: Answer, holds: Any = lambda _: True) -> None:
        status, body = answer
        worked = None if status in AGAIN else 200 <= status < 300 and bool(holds(body))
        self.notes["tries"].append(dict(what=what, wanted=wanted, worked=worked, deposed=bool(self.at), status=status, answer=str(body)[:400], at=now()))

    async def try_ended(self) -> None:
        async def token(what: str, token: Json) -> None:
            self.tried(what, False, await self.use(self.former, token))
            self.tried(what, False, await self.spend(self.former, token, self.thefts[0]))

        async def one(what: str, work: Any, holds: Any = lambda _: True) -> None:
            self.tried(what, False, await work, holds)

        await asyncio.gather(
            token("a revoked token", self.revoked), token("a revoked grant", self.withdrawn), token("a rotated token", self.rotated),
            one("a withdrawn key", self.request("GET", self.address(self.former) + "/jwks.json", {}, ""), lambda keys: "spare" in str(keys)),
            one("a withdrawn choice", self.native(self.wary, "GET", f"/accounts/{self.wary}"), lambda account: account.get("auto_accept")),
            one("spending beyond the limit", self.resource(self.spender, "outgoing-payments", self.limited, quoteId=self.purchases[2]["id"])))

    async def try_all(self, restored: bool = False) -> None:
        if restored:  # Else every token would fail for its key alone.
            await asyncio.gather(self.publish(self.former), self.publish(self.spender))
            self.tried("a suspended grant", False, await self.use(self.spender, self.limited))
        order = dict(key="unasked", sender=self.buyer, receiver=self.wary, amount=5, max_cost=100, deadline=stamp(now() + 4_000_000))
        _, _, again, late = await asyncio.gather(self.try_ended(), self.native(self.buyer, "POST", "/payments", order),
                                                 self.spend(self.buyer, self.ample, self.payments[1]), self.spend(self.buyer, self.ample, self.lates[0]))
        self.tried("paying a bill twice", False, again, lambda payment: not payment["failed"])
        self.tried("paying a closed bill", False, late, lambda payment: not payment["failed"])
        if restored:
            for account in (self.spender, self.shop):
                status, page = await self.native(account, "GET", f"/suspended?account={account}")
                self.tried("confirming", True, await self.native(account, "POST", "/suspended/confirm", [x["id"] for x in status == 200 and page.get("items") or []]))
            self.tried("paying a bill twice", False, await self.spend(self.buyer, self.ample, self.payments[2]), lambda payment: not payment["failed"])
            self.tried("spending beyond the limit", False, await self.spend(self.spender, self.limited, self.purchases[3]))
            await self.spend(self.spender, self.limited, self.purchases[0])  # Its row is lost, and the ledger is to show that it paid once.
        else:
            self.tried("a repeated quote", True, await self.spend(self.spender, self.limited, self.purchases[0]), lambda payment: payment["id"] == self.first and not payment["failed"])
            self.tried("a new token", True, await self.use(self.former, self.successor))
            self.tried("a saved choice", True, await self.native(self.keen, "GET", f"/accounts/{self.keen}"), lambda account: account.get("auto_accept"))
        self.tried("a good grant", True, await self.use(self.spender, self.limited))
        self.tried("a paid bill", True, await self.request("GET", self.due["id"], {}, ""), lambda bill: bill["receivedAmount"]["value"] == str(PRICE))
