"""Real processes, and the things that can be done to them."""

import asyncio
import collections
import contextlib
import json
import os
import pathlib
import re
import resource
import signal
import socket
import subprocess
import sys
import time

HERE = pathlib.Path(__file__).parent
BROKEN = (OSError, EOFError)
skipped = 0  # Microseconds by which every clock, ours too, has been moved on, to stand for a long outage.


def now():
    return time.time_ns() // 1000 + skipped


async def http(address, token, method, path, body=None, timeout=8):
    """Returns the status and the answer. Status 0 means that there was none, and the call may have had its effect."""
    try:
        async with asyncio.timeout(timeout), connect(address, token, method, path, body) as reader:
            head, _, text = (await reader.read()).partition(b"\r\n\r\n")
            return int(head.split()[1]), json.loads(text) if b"application/json" in head else text.decode()
    except (OSError, ValueError, IndexError):
        return 0, None


@contextlib.asynccontextmanager
async def connect(address, token, method, path, body=None):
    reader, writer = await asyncio.open_connection(*address.split(":"))
    try:
        text = "" if body is None else json.dumps(body)
        writer.write(f"{method} {path} HTTP/1.0\r\nHost: {address}\r\nAuthorization: Bearer {token}\r\n"
                     f"Content-Length: {len(text)}\r\n\r\n{text}".encode())
        yield reader
    finally:
        writer.transport.abort()


def read_directory(text):
    """Every node, with its firm's identity and signing key, and each ledger's published bounds."""
    entries = json.loads(text)["entries"]
    members = [node | dict(role=e["role"], identity=e["identity"], signing=next((g["key"] for g in e.get("grants", []) if g["use"] == "sign"), None))
               | (dict(ledger=e["name"].split("/")[0]) if e["role"] in ("ledger", "wallet") else {}) for e in entries for node in e["nodes"]]
    return dict(members=members, ledgers=[dict(id=e["name"]) | {f"{bound}_ms": e["abilities"].get(f"{bound}_ns", 0) // 10**6
                                                               for bound in ("message", "commit", "failover", "skew")} for e in entries if "abilities" in e])


def claim_subnet():
    """Returns loopback addresses that no other run has, and a socket that keeps it so for as long as it is open."""
    for i in range(250):
        subnet = f"127.{1 + (os.getpid() + i) % 250}"
        with contextlib.suppress(OSError):
            return subnet, socket.create_server((f"{subnet}.0.1", 9020))
    sys.exit("every loopback subnet is taken")


class Node:
    def __init__(self, member, net):
        self.name, self.role, self.ledger = member["name"], member["role"], member.get("ledger")
        self.address, self.api = member["address"], member.get("api", "").removeprefix("http://")
        self.folder = net / "nodes" / self.name.replace("/", ".")
        self.disk = self.folder  # Holds its data.
        self.admin = re.search(r"\[admin\].*?listen = '(.*?)'", (self.folder / "node.toml").read_text(), re.S)[1]
        self.member = self.name if self.role == "ledger" else self.name.removesuffix("/2")
        self.partner = None  # Its member's other node.
        self.process = None
        self.kept_down = 0
        self.alarms = []  # Each seat that a status of this notary has shown as halted or forked.
        self.rotten = False  # Its disk may hold damage that it has yet to find.

    def dial(self, addresses):
        """Has it reach these nodes somewhere other than their signed entries say."""
        with open(self.folder / "node.toml", "a") as file:
            print("\n[addresses]", *(f"'{name}' = '{address}'" for name, address in addresses.items()), sep="\n", file=file)

    async def status(self):
        code, status = await http(self.admin, (self.folder / "admin-token").read_text().strip(), "GET", "/status", timeout=1)
        status = status if code == 200 else {}
        self.alarms += [s for s in status.get("notary", {}).get("seats") or [] if s.get("halted") or s.get("forked")]
        return status

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()
            self.process = None

    @contextlib.contextmanager
    def dead(self):
        self.kept_down += 1
        self.kill()
        try:
            yield
        finally:
            self.kept_down -= 1

    @contextlib.contextmanager
    def paused(self):
        process = self.process
        if process:
            process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            if process:
                process.send_signal(signal.SIGCONT)


class Network:
    def __init__(self, binary, out, record):
        self.binary, self.record, self.folder, self.cuts = binary, record, out / "net", []
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        # Loopback addresses of our own, so that nothing else takes a dead node's port.
        subnet, self.claim = claim_subnet()
        # With Open Payments, wallets call each other at the URLs in their signed entries.
        more = ["--open-payments", "--plain-http", "--host", f"*={subnet}.0.1"] if record.get("open_payments") else []
        spec = HERE / "network.json"
        if record.get("standbys") or "changes" in record:
            (spec := out / "network.json").write_text(json.dumps(record["network"]))
        subprocess.run([binary, "init", spec, "--net", self.folder, "--auto-accept=false", *more],
                       check=True, stdout=subprocess.DEVNULL)
        horizon = record.setdefault("horizon", int(os.environ.get("RELAY_CHECK_HORIZON", 0)))
        for path in self.folder.glob("nodes/*/node.toml"):
            if os.environ.get("RELAY_CHECK_LAZY"):
                path.write_text(path.read_text().replace("\n[wallet]\n", "\n[wallet]\nlink_to_all = 1\n"))
            if horizon and re.search(r"^\[(ledger|notary)\]", path.read_text(), re.M):
                path.write_text(f"horizon = '{horizon}s'\n" + path.read_text())
            if (beat := os.environ.get("RELAY_CHECK_BEAT")) and re.search(r"^\[(ledger|notary)\]", path.read_text(), re.M):
                path.write_text(f"beat = '{beat}'\n" + path.read_text())
            path.write_text(path.read_text().replace("listen = ':", "listen = '127.0.0.1:").replace("127.0.0.1", subnet + ".0.1"))
        record["directory"] = read_directory((self.folder / "directory.json").read_text().replace("127.0.0.1", subnet + ".0.1"))
        self.nodes = [Node(m, self.folder) for m in record["directory"]["members"] if "address" in m]
        for n in self.nodes:
            n.partner = next((other for other in self.nodes if other.member == n.member and other is not n), None)

        self.echo = ["us", "us", f"{subnet}.0.2:9021", f"{subnet}.0.3:9021", 0]
        links = [self.echo]
        for i, caller in enumerate(self.nodes, 1):
            own = [[caller.name, callee.name, f"{subnet}.{i}.{j}:9021", callee.address, self.apart(caller, callee) / 1e6, *self.tap(caller, callee)]
                   for j, callee in enumerate(self.nodes, 1) if callee is not caller]
            caller.dial({link[1]: link[2] for link in own} | {caller.name: caller.address})  # A wallet dials itself, for payments within its ledger.
            links += own
        self.proxy = subprocess.Popen([sys.executable, HERE / "proxy.py"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        print(json.dumps(links), file=self.proxy.stdin, flush=True)
        assert self.proxy.stdout.readline(), "the proxy did not start"

    def apart(self, a, b):
        """The delay each way. Each ledger has a region, with its wallet, but its replicas are as far from each other. Connectors and notaries are dealt out."""
        def region(n):
            connector = next((c for c in self.record["network"]["connectors"] if c["id"] == n.member), None)
            places = list(connector["accounts"]) if connector else [w.ledger for w in self.select("wallet")]
            return n.ledger or places[int(n.member[1:]) % len(places)]
        return self.record["distance"] * (region(a) != region(b) or a.role == b.role == "ledger")

    def tap(self, *ends):
        """The folders whose keys the proxy needs, if it is to read this link."""
        return [str(n.folder) for n in ends] if self.record.get("tapped") and {n.role for n in ends} == {"wallet", "connector"} else []

    def locks(self):
        """The deadlines of the orders for which the proxy saw a `Lock` leave."""
        return sorted({int(deadline) for path in self.folder.glob("nodes/*/locks") for deadline in path.read_text().split()})

    def select(self, role, ledger=None):
        return [n for n in self.nodes if n.role == role and n.name == n.member and ledger in (None, n.ledger)]

    def start(self, n, before=(), **env):
        with open(n.folder / "log", "a") as log:
            n.process = subprocess.Popen([*before, self.binary, n.role, n.folder / "node.toml"], stdin=subprocess.DEVNULL,
                                         stdout=log, stderr=log, env=os.environ | {"GOMAXPROCS": "1"} | env)

    async def supervise(self):
        """Starts every node that is not being kept down, and notes those that ended unasked."""
        not_before = collections.Counter()
        while True:
            for n in self.nodes:
                if n.process and n.process.poll() is not None:
                    log = (n.folder / "log").read_text(errors="replace")
                    self.record["crashes"].append(dict(node=n.name, at=now(), rotten=n.rotten, log=log[-2000:]))
                    n.process, not_before[n] = None, now() + 500_000
                if not n.process and not n.kept_down and now() > not_before[n]:
                    self.start(n)
            asleep = time.monotonic()  # A closure moves `now` on by hours, and is no stall.
            await asyncio.sleep(0.05)
            if (slept := int(1e6 * (time.monotonic() - asleep))) > 1_000_000:  # The machine stalled us, and so perhaps everyone.
                self.record["faults"].append(dict(do="stall", nodes=[n.name for n in self.nodes], severe=True, start=now() - slept, end=now()))

    async def sound(self):
        """Notes when a message through the proxy takes twice its published bound. That excuses only a refund that misses its 2 s."""
        arrivals = asyncio.Queue()
        await asyncio.start_server(lambda *ends: arrivals.put_nowait(ends), *self.echo[3].split(":"))
        _, writer = await asyncio.open_connection(*self.echo[2].split(":"))
        reader, _far_end = await arrivals.get()
        while True:
            sent = now()
            writer.write(b".")
            await reader.readexactly(1)
            await asyncio.sleep(0.05)
            if now() - sent > 50_000 + 2000 * self.record["network"]["bounds"]["message_ms"]:
                self.record["faults"].append(dict(do="slow", nodes=[], severe=False, start=sent, end=now()))

    async def alarms(self):
        await asyncio.gather(*(n.status() for n in self.select("notary")))
        return {n.name: n.alarms[0] for n in self.nodes if n.alarms}

    def losses_logged(self):
        return {n.name: re.findall(r'msg="lost money" payment=(\w+)', "".join((m.folder / "log").read_text() for m in (n, n.partner) if m)) for n in self.select("connector")}

    @contextlib.contextmanager
    def cut(self, held=(), reset=(), barred=()):
        def tell():
            print(json.dumps([[way for cut in self.cuts for way in cut[i]] for i in range(3)]), file=self.proxy.stdin, flush=True)
        self.cuts.append((held, reset, barred))
        tell()
        try:
            yield
        finally:
            self.cuts.remove((held, reset, barred))
            tell()

    def stop(self):
        for n in self.nodes:
            n.kill()
        self.proxy.kill()
