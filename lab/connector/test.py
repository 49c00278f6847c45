#!/usr/bin/env python3
"""Pays through connector.py, in the place of the demo network's connectors. It builds relay, unless $RELAY_BINARY names it."""

import asyncio
import contextlib
import json
import os
import pathlib
import socket
import ssl
import subprocess
import sys
import tempfile
import time

from connector import keep_dialling, wire

HERE = pathlib.Path(__file__).resolve().parent
ROOT = HERE.parent.parent
TRUST = dict(notaries=["oslo", "lima", "accra", "delhi"], f=1)
PAIRS = dict(savanna={"from": "kenya", "to": "europe", "num": 1407, "den": 10, "fee": 500}, pacific={"from": "europe", "to": "japan", "num": 1000, "den": 1592, "fee": 7})
# Runs a connector that seems far from some addresses, since it answers their echoes 100 ms late.
FAR_AWAY = """
import asyncio, runpy, connector
send = connector.wire.Link.send
connector.wire.Link.send = lambda link, **m: asyncio.get_running_loop().call_later(0.1, lambda: send(link, **m)) if "echo" in m and link.address in %r else send(link, **m)
runpy.run_module("connector", run_name="__main__")
"""


@contextlib.contextmanager
def running(*command, stop=subprocess.Popen.kill):
    with subprocess.Popen(command, cwd=HERE, stdout=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            stop(process)


def block_of_ports():
    """Holds 63 ports for as long as the result is open, by listening on the one before them, as lab/testkit/loopback does."""
    for first in range(2048, 10240, 64):
        with contextlib.suppress(OSError):
            lock = socket.create_server(("127.0.0.1", first))
            for port in range(first + 1, first + 64):
                socket.create_server(("127.0.0.1", port)).close()
            return lock
    sys.exit("no block of ports is left")


def eventually(what, attempt):
    until = time.monotonic() + 60
    while time.monotonic() < until:
        result = attempt()
        if result:
            return result
        time.sleep(0.2)
    sys.exit(f"never happened: {what}")


async def completes_a_handshake(dialler, wanted, answerer):
    """Whether the member in one folder, dialling a second, completes a handshake at a third."""
    context = wire.tls_context(answerer, ssl.PROTOCOL_TLS_SERVER)
    context.num_tickets = 0  # So that it writes nothing to a dialler that has hung up.

    def answer(listener):
        with listener.accept()[0] as raw, contextlib.suppress(OSError), context.wrap_socket(raw, server_side=True):
            return True
        return False

    with socket.create_server(("127.0.0.1", 0)) as listener:
        node = dict(address="%s:%d" % listener.getsockname(), key=wire.private_key(wanted / "key").public_key().public_bytes_raw().hex())
        dialling = asyncio.create_task(keep_dialling(node, dialler, lambda link: link.receive()))
        try:
            return await asyncio.to_thread(answer, listener)
        finally:
            dialling.cancel()


def main(scratch):
    binary, net = os.environ.get("RELAY_BINARY") or scratch / "relay", scratch / "net"
    if not os.path.exists(binary):
        subprocess.run(["go", "build", "-o", binary, "./cmd/relay"], cwd=ROOT, check=True)
    os.environ["RELAY_NET"] = str(net)

    def relay(*args):
        done = subprocess.run([binary, *args, "--json"], capture_output=True, text=True)
        return json.loads(done.stdout) if done.returncode == 0 else None

    def connector(name, *how):
        (scratch / name).write_text(json.dumps(dict(trust=TRUST, pairs=[PAIRS[name]])))
        return running(sys.executable, *how, name, net / "nodes" / name, net / "directory.json", scratch / name)

    def far_from(ledger):
        entry, = (e for e in json.loads((net / "directory.json").read_text())["entries"] if e["name"] == ledger)
        return "-c", FAR_AWAY % [node["address"] for node in entry["nodes"] if "address" in node]

    def pay(mode):
        """Returns the terms of a payment that must be paid, with a receipt that verifies."""
        eventually("a quote", lambda: relay("quote", "kenya:1", "japan:2", "100", "--mode", mode))
        receipt = scratch / "receipt.json"
        paid = subprocess.run([binary, "pay", "kenya:1", "japan:2", "100", "--mode", mode, "--receipt", receipt], capture_output=True, text=True)
        assert paid.returncode == 0, paid.stdout + paid.stderr
        assert relay("verify", receipt)
        return json.loads(receipt.read_text())["terms"]

    ports = block_of_ports()
    subprocess.run([binary, "init", ROOT / "internal/cli/demo.json", "--first-port", str(ports.getsockname()[1] + 1)], check=True)
    pacific, oslo, lima = (net / "nodes" / name for name in ("pacific", "oslo", "lima"))
    assert asyncio.run(completes_a_handshake(pacific, oslo, oslo))
    assert not asyncio.run(completes_a_handshake(pacific, oslo, lima)), "a dial can be passed on"
    others = "kenya/*,europe/*,japan/*,kenya/wallet,europe/wallet,japan/wallet,oslo,lima,accra,delhi"
    with running(binary, "up", "--only", others, stop=subprocess.Popen.terminate):
        with running(binary, "connector", net / "nodes/savanna/node.toml"):
            with connector("pacific", "connector.py"):
                # A universal payment is paid only when each connector has claimed.
                for mode in "atomic", "universal":
                    assert pay(mode)["mode"] == mode
                assert relay("auto-accept", "japan:3", "off")
                assert relay("pay", "kenya:1", "japan:3", "100", "--mode", "universal", "--key", "held", "--no-wait")
                offer, = eventually("an offer", lambda: relay("offers", "japan:3"))
            # The receiver claims while the connector is dead, and its successor knows nothing but what the ledgers say.
            assert relay("accept", "japan:3", offer["id"])
            with connector("pacific", "connector.py"):
                eventually("a claim after a restart", lambda: (relay("status", "kenya:1", "held") or {}).get("state") == "paid")
        # Wallets ask for consents only if locking in parallel saves time, as it does if the first and last crossings are both long.
        with connector("savanna", *far_from("kenya")), connector("pacific", *far_from("japan")):
            eventually("a payment that needs consents", lambda: pay("atomic").get("consents"))
    print("passed")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        main(pathlib.Path(folder))
