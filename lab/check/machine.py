"""A network of any size in namespaces of its own, where the kernel drops packets and loses writes, and each node has its own clock."""

import asyncio
import contextlib
import ctypes
import fcntl
import itertools
import json
import os
import pathlib
import random
import resource
import struct
import subprocess
import time

from network import HERE, Network, Node, now, read_directory

ROLES = dict(ledger=1 << 9, notary=2 << 9, connector=3 << 9, wallet=4 << 9)  # A node's number is this, plus its place in the role.
ROLE, NODE = 7 << 9, 4095  # Masks for such a number.
CLOCK = """package time

import ("syscall"; "unsafe")

var offset = func() *int64 {
	path, _ := syscall.Getenv("CHECK_CLOCK")
	fd, _ := syscall.Open(path, syscall.O_RDONLY, 0)
	if page, err := syscall.Mmap(fd, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED); err == nil {
		return (*int64)(unsafe.Pointer(&page[0]))
	}
	return new(int64)
}()

func offsetNow() (int64, int32, int64) {
	sec, nsec, mono := runtimeNow()
	wall := sec*1e9 + int64(nsec) + *offset
	return wall / 1e9, int32(wall % 1e9), mono
}
"""


def sh(*words, **options):
    return subprocess.run(list(map(str, words)), check=True, text=True, stdout=subprocess.PIPE, **options).stdout


def build(out):
    """Builds this tree as it is, but with Go's own time.Now adding the offset in the file that $CHECK_CLOCK names."""
    source = pathlib.Path(sh("go", "env", "GOROOT", cwd=HERE).strip()) / "src/time"
    parts = (source / "time.go").read_text().split("sec, nsec, mono := runtimeNow()")
    assert len(parts) == 2, "this version of Go reads its clock in another way"
    (out / "time.go").write_text("sec, nsec, mono := offsetNow()".join(parts))
    (out / "offset.go").write_text(CLOCK)
    (out / "overlay.json").write_text(json.dumps(dict(Replace={str(source / name): str(out / name) for name in ("time.go", "offset.go")})))
    sh("go", "build", "-trimpath", "-overlay", out / "overlay.json", "-o", out / "relay", "./cmd/relay", cwd=HERE.parent.parent)


def dialled(caller, callee, address):
    """The address that a node dials says who is calling whom."""
    a = caller << 12 | callee
    return f"127.{a >> 16}.{a >> 8 & 255}.{a & 255}:{address.split(':')[1]}"


class Machine(Network):
    def __init__(self, file, out, record):
        self.binary, self.record, self.folder, self.cuts = out / "relay", record, out / "net", itertools.count(1)
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        sh("ip", "link", "set", "lo", "up")  # The only interface here.
        sh("tc", "qdisc", "add", "dev", "lo", "clsact")
        sh(self.binary, "init", file, "--net", self.folder, "--auto-accept=false", "--first-port", 10000)
        record["directory"] = read_directory((self.folder / "directory.json").read_text())
        self.nodes = [Node(m, self.folder) for m in record["directory"]["members"] if "address" in m]
        numbers = {n.address: first + i for role, first in ROLES.items() for i, n in enumerate(self.select(role))}
        assert len(set(numbers.values())) == len(numbers), "more than 512 nodes of one kind"

        rng = random.Random(f"{record['seed']} clocks")
        for n in self.nodes:
            n.number, n.skew, n.frail = numbers[n.address], rng.randint(-record["skew"], record["skew"]), False
            n.dial({other.name: dialled(n.number, numbers[other.address], other.address) for other in self.nodes})
            self.configure(n, f"'{n.address}'", f"'0.0.0.0:{n.address.split(':')[1]}'")
            (n.folder / "clock").write_bytes(struct.pack("q", 1000 * n.skew))

    def configure(self, n, old, new):
        text = (n.folder / "node.toml").read_text()
        assert old in text, old
        (n.folder / "node.toml").write_text(text.replace(old, new))

    def start(self, n):
        """With the threads, priority and timer slack that `relay up` gives it on a crowded machine."""
        notary, prctl = n.role == "notary", ctypes.CDLL(None).prctl
        prctl(29, ctypes.c_ulong(dict(notary=250_000, ledger=3_000_000).get(n.role, 25_000_000)))
        super().start(n, ["chrt", "--batch", "0", "nice", "-n", "0" if notary else "5"], GOMAXPROCS="2" if notary else "1", CHECK_CLOCK=str(n.folder / "clock"))
        prctl(29, ctypes.c_ulong(0))

    @contextlib.contextmanager
    def stepped(self, n, micros):
        with open(n.folder / "clock", "r+b") as clock:
            os.pwrite(clock.fileno(), struct.pack("q", 1000 * micros), 0)
            try:
                yield
            finally:
                os.pwrite(clock.fileno(), struct.pack("q", 1000 * n.skew), 0)

    @contextlib.contextmanager
    def dropping(self, ways):
        """Drops every packet of each way: from a (number, mask), to a (number, mask)."""
        program = []  # Classic BPF: load an address, mask it, compare, drop.
        for (a, a_mask), (b, b_mask) in ways:
            for at, value, mask in (30, a << 12 | b, a_mask << 12 | b_mask), (26, b << 12 | a, b_mask << 12 | a_mask):
                program += [f"32 0 0 {at}", f"84 0 0 {mask}", f"21 0 1 {value}", "6 0 0 2"]
        program += [f"6 0 0 {2**32 - 1}"]  # On to the next filter. Each cut has its own, since tc takes only so long a program.
        place = f"dev lo ingress pref {next(self.cuts)}".split()
        sh("tc", "filter", "add", *place, "bpf", "da", "bytecode", ",".join([str(len(program)), *program]))
        try:
            yield
        finally:
            sh("tc", "filter", "del", *place)

    async def sound(self):
        """Notes when one sync takes longer than a whole commit may. That may explain a breach, but excuses none."""
        with open(self.folder / "sounding", "wb", buffering=0) as file:
            while True:
                sent = now()
                await asyncio.to_thread(lambda: (file.write(b"."), os.fdatasync(file)))
                if now() - sent > 1000 * min(l["commit_ms"] for l in self.record["directory"]["ledgers"]):
                    self.record["faults"].append(dict(do="slow", nodes=[], severe=False, start=sent, end=now()))
                await asyncio.sleep(0.1)

    def make_frail(self, n):
        """Gives a node a file system of its own."""
        n.frail, n.disk = True, n.folder / "disk"
        n.disk.mkdir()
        sh("mkfs.ext4", "-q", "-N", 20000, "-J", "size=16", n.folder / "image", "4G")
        sh("mount", "-o", "loop,discard", n.folder / "image", n.disk)
        (n.folder / "data").rename(n.folder / "unused")
        sh("cp", "-a", n.folder / "unused", n.disk / "data")
        sh("sync", "-f", n.disk)
        self.configure(n, "data = 'data'", "data = 'disk/data'")

    def unplug(self, n):
        """From now on every write fails, and what has not reached the device never will."""
        fd = os.open(n.disk, os.O_RDONLY)
        fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, without flushing the journal.
        os.close(fd)

    def plug_in(self, n):
        for _ in range(100):  # A process that we were starting while unplug had the disk open may still hold it.
            if subprocess.run(["umount", n.disk]).returncode == 0:
                break
            time.sleep(0.02)
        else:
            raise OSError(f"{n.disk} is still in use")
        sh("mount", "-o", "loop,discard", n.folder / "image", n.disk)

    def stop(self):
        for n in self.nodes:
            n.kill()
