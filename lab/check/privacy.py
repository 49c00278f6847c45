"""What operate.py tries at the end of a run: whether a log holds a secret, and whether a node answers a stranger."""

import asyncio
import contextlib
import json
import os
import re

import wire
from network import BROKEN, http

VERBOSE = ("A.0", "A.wallet", "K0", "N3")  # The folders of the nodes that log at DEBUG.
ADMIN_CALLS = [("GET", "/status"), ("GET", "/metrics"), ("GET", "/debug/pprof/"), ("POST", "/reload"), ("POST", "/stop")]


def leaks(net, files):
    secrets = {word for p in files for word in re.findall(r"\w{40,}", p.read_text())}
    secrets |= {c["answer"] for c in net.record["calls"] if c["kind"] == "token" and c["status"] == 200}
    for replica in net.record["replicas"].values():
        secrets |= set(re.findall(r'"signature": "(\w+)"', json.dumps(replica)))
    ends = {secret[-24:] for secret in secrets}
    return [dict(file=str(p), line=line) for p in net.folder.glob("nodes/*/log") for line in p.read_text(errors="replace").splitlines()
            if any(word[-24:] in ends for word in re.findall(r"[\w-]{24,}", line))]


async def probe(net):
    record, stranger = net.record, net.folder / "stranger"
    files = [p for name in ("key", "token", "admin-token") for p in net.folder.glob(f"nodes/*/{name}")]
    record["leaks"] = await asyncio.to_thread(leaks, net, files)  # It takes seconds, which must not count as a stall of the machine.
    record["modes"] = {str(p): p.stat().st_mode for p in files}

    stranger.mkdir()
    (stranger / "key").write_text(os.urandom(32).hex())
    context, record["intrusions"] = wire.tls_context(stranger), []

    async def intrude(n, other):
        for token in ("", (other.folder / "admin-token").read_text().strip()):
            for method, path in ADMIN_CALLS:
                status, _ = await http(n.admin, token, method, path)
                record["intrusions"].append(dict(node=n.name, call=path, answered=status not in (0, 401, 403)))
        said = None
        with contextlib.suppress(*BROKEN):
            async with asyncio.timeout(2), wire.Link(n.address, context) as link:
                link.send(hello={})
                said = await link.receive()
        record["intrusions"].append(dict(node=n.name, call="a link", answered=bool(said), said=str(said)))

    await asyncio.gather(*map(intrude, net.nodes, net.nodes[1:] + net.nodes[:1]))


def secrets_kept(r):
    yield from (("logged", leak) for leak in r.leaks)
    yield from (("others can read a key", path) for path, mode in r.modes.items() if mode & 0o077)


def strangers_refused(r):
    yield from (("answered", i) for i in r.intrusions if i["answered"])


CHECKS = [secrets_kept, strangers_refused]


def lies(r):
    yield secrets_kept, "logged", (r.__dict__, dict(leaks=[{}]))
    yield secrets_kept, "others can read a key", (r.modes, dict(key=0o644))
    yield strangers_refused, "answered", (r.intrusions[0], dict(answered=True))
