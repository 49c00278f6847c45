"""The faults of ordeal.py: bad disks, far clocks, changes of membership with lost disks, and faults aimed at a claim."""

import asyncio
import contextlib
import os
import re
import shutil
import signal
import struct
import subprocess

import faults
import network
import operate
import storm
from customers import micros
from machine import NODE, ROLE, ROLES, sh
from network import Node, http, now
from record import SECOND

STANDBY = 5 << 9  # A fifth role, beside those of machine.py.
DISK_SIZE = "1g"
HOUR = 3600 * SECOND
SYNCS = "fsync,fdatasync"
EVERY_ROLE = ("ledger", "notary", "connector", "wallet")
KINDS = {}  # By name: the function, and the roles that it suits.


def kind(*roles):
    def add(function):
        KINDS[function.__name__] = function, roles
        return function
    return add


@contextlib.asynccontextmanager
async def noted(net, do, nodes, severe=False, excuses=True):
    """Records a fault, which lasts until its nodes have recovered."""
    fault = dict(do=do, nodes=[n.name for n in nodes] * excuses, on=nodes[0].name, severe=severe, start=now(), end=2**62)
    net.record["faults"].append(fault)
    yield fault
    await asyncio.sleep(0.3)
    await faults.recover(net, nodes)
    fault["end"] = now()


def peers(net, n):
    return net.select(n.role, n.ledger)


def lone(net, n):
    return n.role == "ledger" and len(peers(net, n)) == 1


def stores(n):
    """Only these need a disk for a payment, so no bad disk excuses the others."""
    return n.role in ("ledger", "notary")


async def leader(group):
    return next(iter([n for n in group if (await n.status()).get("ledger", {}).get("leading")]), group[0])


# Disks.

@contextlib.contextmanager
def traced(n, process, syncs=None):
    """Has the kernel delay or fail its syncs. Yields the file that lists its failed writes and syncs."""
    path = n.folder / "failed-calls"
    path.write_text("")
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-ttt", "-Z", "-s0", "-o", path, "-p", str(process.pid), "-e", f"trace=write,pwrite64,{SYNCS}",
                               *["-e", f"inject={SYNCS}:{syncs}"] * bool(syncs)], stderr=subprocess.DEVNULL)
    try:
        yield path
    finally:
        tracer.kill()
        tracer.wait()


@contextlib.contextmanager
def filled(n):
    usage = os.statvfs(n.disk)
    while subprocess.run(["mount", "-o", f"remount,nr_blocks={max(1, usage.f_blocks - usage.f_bfree)}", n.disk], stderr=subprocess.DEVNULL).returncode:
        usage = os.statvfs(n.disk)  # It wrote meanwhile.
    try:
        yield
    finally:
        sh("mount", "-o", f"remount,size={DISK_SIZE}", n.disk)


async def suffer(net, n, syncs=None):
    """Watches a node on a bad disk for 6 s. A replica or a notary is expected to exit, and is left down."""
    process, length = n.process, (n.folder / "log").stat().st_size
    if stores(n):
        n.process = None
    with traced(n, process, syncs) as path:
        limit = now() + 6 * SECOND
        while process.poll() is None and now() < limit:
            await asyncio.sleep(0.05)
        failed = re.search(r"(\d+)\.(\d{6}) .* = -1 (ENOSPC|EIO)", path.read_text())
        net.record["disks"].append(dict(node=n.name, role=n.role, failed=failed and int(failed[1] + failed[2]), until=now(), status=process.poll(),
                                        log=re.sub(r".* level=DEBUG .*\n", "", (n.folder / "log").read_bytes()[length:].decode(errors="replace"))[:3000]))
    if stores(n):
        process.kill()
        process.wait()


@contextlib.contextmanager
def unsupervised(n):
    n.kept_down += stores(n)
    try:
        yield
    finally:
        n.kept_down -= stores(n)


@kind(*EVERY_ROLE)
async def hung(net, n, rng):
    """No sync ends for 7 s."""
    async with noted(net, "hung", [n], lone(net, n), stores(n)):
        with traced(n, n.process, "delay_enter=60s"):
            await asyncio.sleep(7)


@kind(*EVERY_ROLE)
async def sluggish(net, n, rng):
    """Each sync takes 100 ms, so that two in a row are within a commit's bound."""
    async with noted(net, "sluggish", [n], False, stores(n)):
        with traced(n, n.process, "delay_enter=100ms"):
            await asyncio.sleep(7)


@kind(*EVERY_ROLE)
async def failing(net, n, rng):
    """Every sync fails, though what was written is kept."""
    async with noted(net, "failing", [n], lone(net, n), stores(n)):
        with unsupervised(n):
            await suffer(net, n, "error=EIO")


@kind(*EVERY_ROLE)
async def full(net, n, rng):
    """Its disk fills. Half the time a replica or a notary is started again before there is room."""
    async with noted(net, "full", [n], lone(net, n), stores(n)):
        with unsupervised(n), filled(n):
            await suffer(net, n)
            if stores(n) and rng.random() < 0.5:
                net.start(n)
                await suffer(net, n)


@kind(*EVERY_ROLE)
async def relapse(net, n, rng):
    """It loses its disk, and then each of five tries to catch up is cut short: by a kill, by a disk that fills, or by syncs that fail."""
    if lone(net, n):
        return
    async with noted(net, "empty", [n]):  # The checks know what a lost disk excuses by that name.
        with n.dead():
            shutil.rmtree(n.disk / "data")
            for _ in range(5):
                net.start(n)
                process, n.process = n.process, None
                await asyncio.sleep(rng.choice([0.03, 0.1, 0.2, 0.5, 1]) * rng.uniform(0.7, 1.5))
                with rng.choice([contextlib.nullcontext, lambda: filled(n), lambda: traced(n, process, "error=EIO")])():
                    await asyncio.sleep(rng.choice([0, 0.3]))
                    process.kill()
                await asyncio.to_thread(process.wait)


@kind("ledger")
async def damaged(net, n, rng):
    """A file of the lone replica's store is damaged. It may refuse to start, and then its operator mends the file."""
    n = next(p for p in net.select("ledger") if lone(net, p))
    if n.kept_down or not n.process:
        return
    async with noted(net, "damaged", [n], True) as fault:
        with n.dead():
            data, sound = n.disk / "data", n.disk / "sound"
            shutil.copytree(data, sound)
            path = rng.choice(sorted(p for p in (data / "replica/state").rglob("*") if p.suffix in (".sst", ".open", ".seg", ".extra") or "manifest" in p.name.lower()))
            content = bytearray(path.read_bytes())
            if content:
                content[rng.randrange(len(content))] ^= 1
                path.write_bytes(content)
            else:
                path.unlink()
            net.start(n)
            process, n.process = n.process, None
            await asyncio.sleep(2)
            fault.update(damage=path.name, refused=process.poll() is not None)
            if fault["refused"]:
                shutil.rmtree(data)
                sound.rename(data)
            else:
                n.process, n.rotten = process, True
                shutil.rmtree(sound)


# Clocks. A lone replica has no other clock to go by, and is spared.

async def step(net, n, do, sign, rng, restart=False):
    if lone(net, n):
        return
    async with noted(net, do, [n]) as fault:
        fault["by"] = sign * rng.choice([1, 24, 24 * 365]) * HOUR
        with net.stepped(n, fault["by"]):
            if restart:
                n.kill()
            await asyncio.sleep(rng.choice([1, 2, 4]))


@kind(*EVERY_ROLE)
async def ahead(net, n, rng):
    """Its clock is an hour, a day or a year ahead for a few seconds."""
    await step(net, n, "ahead", 1, rng)


@kind(*EVERY_ROLE)
async def behind(net, n, rng):
    """Or as far behind."""
    await step(net, n, "behind", -1, rng)


@kind(*EVERY_ROLE)
async def unset(net, n, rng):
    """It restarts with a clock that is far behind, as after a reboot, and the clock is then set."""
    await step(net, n, "unset", -1, rng, restart=True)


@kind(*EVERY_ROLE)
async def misset(net, n, rng):
    """It restarts with a clock that is far ahead."""
    await step(net, n, "misset", 1, rng, restart=True)


# Membership.

async def wipe(net, n):
    """Gives it an empty disk, and waits only as long as the guides say: until it is ready."""
    had = {s["committee"] for s in await faults.seats(n) if s["caught_up"]}
    with n.dead():
        shutil.rmtree(n.disk / "data")
    limit = now() + faults.PATIENCE * SECOND
    while (await http(n.admin, "", "GET", "/readyz", timeout=1))[0] != 200 and now() < limit:
        await asyncio.sleep(0.02)
    if now() < limit:
        net.record["readied"].append(dict(node=n.name, at=now(), lacks=sorted(had - {s["committee"] for s in await faults.seats(n) if s["caught_up"]})))


@kind("ledger", "notary")
async def in_turn(net, n, rng):
    """Every member gets a new disk, each as soon as the last is ready."""
    if not lone(net, n):
        group = peers(net, n)
        async with noted(net, "in_turn", group):
            for member in rng.sample(group, len(group)):
                await wipe(net, member)


@kind("notary")
async def expel(net, n, rng):
    """The one notary that every list of trust can spare leaves the directory, and then one that sat with it loses its disk."""
    leaver = net.select("notary")[-1]
    beside = {name for s in await faults.seats(leaver) for name in s["members"]} - {leaver.name}
    n = next((p for p in net.select("notary") if p.name in beside), net.select("notary")[0])
    async with noted(net, "expel", [n], True):
        net.nodes.remove(leaver)
        leaver.kill()
        for other in net.nodes:
            await net.relay("directory", "remove", leaver.name, *net.own(other))
            await net.reload(other)
        await wipe(net, n)
    return "last"  # With one member gone, a committee of four has no fault to spare.


@kind("ledger")
async def ghost(net, n, rng):
    """A replica is replaced, and its old machine lives on with the old key. Then the successor crashes, and another replica loses its disk."""
    if lone(net, n):
        return
    second, third = rng.sample([p for p in peers(net, n) if p is not n], 2)
    folder = n.folder.with_name(f"{n.folder.name}.ghost-{now()}")
    with n.paused():
        await asyncio.sleep(0.05)
        shutil.copytree(n.folder, folder, ignore=shutil.ignore_patterns("log"))
    (folder / "node.toml").write_text(re.sub(r"(listen = '[\d.]+):1", r"\1:2", (folder / "node.toml").read_text()))
    old = Node(dict(name=folder.name, role=n.role, address=""), net.folder)
    await operate.inject(net, [n], "replace", 0, False, rng)
    async with noted(net, "ghost", peers(net, n), True):
        with cut(net, [third]):
            await asyncio.sleep(2)
            n.kept_down += 1
            n.kill()
            ways = [((p.number, NODE), (role, ROLE)) for p in (n, second) for role in (ROLES["notary"], ROLES["connector"], ROLES["wallet"], STANDBY)]
            with net.dropping(ways + [way[::-1] for way in ways]):  # The old machine answers the survey before anyone can tell of its successor.
                with second.dead():
                    shutil.rmtree(second.disk / "data")
                net.start(old)
                await asyncio.sleep(2)
        await asyncio.sleep(6)
        old.kill()
        n.kept_down -= 1
        await net.relay("directory", "add", n.folder / "entry.json", *net.own(second))


# Cuts.

def cut(net, nodes, others=None):
    """Drops every packet between these nodes and the others, who are everyone unless named."""
    far = [(other.number, NODE) for other in others] if others else [(0, 0)]
    ways = [((n.number, NODE), end) for n in nodes for end in far]
    return net.dropping(ways + [way[::-1] for way in ways])


async def cut_power(net, nodes, seconds):
    """Kills them so that no peer is sent a reset."""
    with contextlib.ExitStack() as undo:
        for n in nodes:
            undo.enter_context(cut(net, [n]))
        processes = [n.process for n in nodes if n.process]
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        owners = re.compile("|".join(f"pid={process.pid}," for process in processes) or "$^")
        ends = [line.split()[3:5] for line in sh("ss", "-Htnp").splitlines() if owners.search(line)]
        for at in range(0, len(ends), 100):
            sh("ss", "-HKtn", " or ".join(f"( src {near} and dst {far} )" for near, far in ends[at:at + 100]))
        for n in nodes:
            undo.enter_context(n.dead())
        await asyncio.sleep(seconds)


@kind(*EVERY_ROLE)
async def dark(net, n, rng):
    """A power cut of one node, or of a whole ledger."""
    nodes = peers(net, n) if n.role == "ledger" and rng.random() < 0.4 else [n]
    async with noted(net, "dark", nodes, n.role == "ledger" and nodes == peers(net, n)):
        await cut_power(net, nodes, rng.choice([0.1, 1, 3]))


def groups_of(net):
    return [net.select("notary")] + [net.select("ledger", w.ledger) for w in net.select("wallet")] + [[n] for n in net.nodes if not stores(n)]


async def blackout(net):
    await asyncio.gather(*(faults.inject(net, nodes, "blackout", 2, True, None) for nodes in groups_of(net)))


async def squeeze(net):
    """Keeps every node on one processor until it is cancelled, so that the checker can offer far more than they carry."""
    def confine(cpus):
        for process in (n.process for n in net.nodes + net.standbys if n.process):
            with contextlib.suppress(OSError):  # It has just ended.
                for thread in os.listdir(f"/proc/{process.pid}/task"):
                    os.sched_setaffinity(int(thread), cpus)

    ours = os.sched_getaffinity(0)
    try:
        while True:
            confine({max(ours)})
            await asyncio.sleep(0.2)
    finally:
        confine(ours)


async def closure(net, rng):
    """Everything is killed, or suspended, for 3 hours, 2 days or 40 days. Every clock is moved on by that much, and stays right."""
    do, span = rng.choice(["blackout", "pause"]), rng.choice([3, 48, 960]) * HOUR

    async def pass_time():
        with contextlib.ExitStack() as undo:
            for n in net.standbys:
                undo.enter_context(n.paused())
            await asyncio.sleep(0.5)
            network.skipped += span
            for n in net.nodes + net.standbys:
                n.skew += span
            for path, offset in [(n.folder / "clock", n.skew) for n in net.nodes + net.standbys] + [(net.clock, network.skipped)]:
                with open(path, "r+b") as clock:
                    clock.write(struct.pack("q", 1000 * offset))

    await asyncio.gather(pass_time(), *(faults.inject(net, nodes, do, 1, True, None) for nodes in groups_of(net)))


async def lane(net, groups, until, rng, only):
    """`only` may also name the kinds of storm.py and operate.py. A lone replica keeps its disk."""
    role = groups[0][0].role
    known = [do for do, (_, roles) in KINDS.items() if role in roles]
    borrowed = list(dict.fromkeys(storm.KINDS + operate.MENUS[role]))
    menu = [do for do in known + borrowed if do in only or f"{do}:{role}" in only] if only else known
    while menu and now() < until and not any(s["node"] == n.name for s in net.record["stuck"] for group in groups for n in group):
        group, do = rng.choice(groups), rng.choice(menu)
        n = await leader(group) if role == "ledger" and rng.random() < 0.6 else rng.choice(group)
        if not n.process or n.kept_down or lone(net, n) and do in ("replace", "vouch", "skew", *faults.DISK):
            await asyncio.sleep(0.05)
            continue
        if do in borrowed:
            await (storm.inject if do in storm.KINDS else operate.inject)(net, [n], do, rng.choice([0, 0.5, 1.5, 2.5, 5]), lone(net, n), rng)
        elif await KINDS[do][0](net, n, rng) == "last":
            break
        await asyncio.sleep(rng.uniform(0.5, 3))
    await asyncio.sleep(max(0, until - now()) / SECOND * (not net.record["stuck"]))


# Faults aimed at a claim.

async def sleep_until(time):
    await asyncio.sleep(max(0, time - now()) / SECOND)


async def strike(net, ledger, do, claimers, start, end):
    """One fault of a ledger, of a kind that its published failover covers."""
    group = net.select("ledger", ledger)
    n = await leader(group)
    await sleep_until(start)
    if do == "dark":
        async with noted(net, do, group, True):
            await cut_power(net, group, 0.1)
    elif do != "none":
        async with noted(net, do, [n]):
            with dict(kill=n.dead, pause=n.paused, apart=lambda: cut(net, [n], claimers), isolated=lambda: cut(net, [n]))[do]():
                await sleep_until(end)


async def hinder(net, n, do):
    """What a connector must claim in spite of. Only `kill` and `pause` take much of its downtime."""
    if do in ("kill", "pause"):
        return await faults.inject(net, [n], do, 3, False, None)
    async with noted(net, do, [n]):
        with filled(n) if do == "full" else net.stepped(n, dict(ahead=HOUR, misset=HOUR, behind=-HOUR, unset=-HOUR)[do]):
            if do in ("unset", "misset", "full"):  # It starts again in that state.
                with n.dead():
                    await asyncio.sleep(0.7)
            await asyncio.sleep(10 if do == "full" else 2)
    if do in ("ahead", "misset"):  # Or it might refuse the next payments, and leave nothing to aim at.
        await asyncio.sleep(8)
        await faults.inject(net, [n], "kill", 0, False, None)


async def leave_one_claimer(net, connectors, standbys, who, start, end):
    """Either the standbys are down throughout, or the connectors are. A connector that is alone may be down for 3 of its 4 s."""
    if who == "standby":
        async with noted(net, "outage", connectors):
            await sleep_until(start - SECOND // 2)
            with contextlib.ExitStack() as undo:
                for n in connectors:
                    undo.enter_context(n.dead())
                await sleep_until(end)
        return
    for n in standbys:
        n.kill()
    await sleep_until(start)
    if who != "connector":
        await asyncio.gather(*(hinder(net, n, who) for n in connectors))
    await sleep_until(end)
    for n in standbys:
        net.start(n)


async def aim(net, name, into, out, rng, fixed):
    """Three receivers accept at the last moment, and each ledger's fault comes just as it is needed for the claim."""
    customers, keys = net.customers, [f"{name}-{i}" for i in range(3)]
    connectors = [n for n in net.select("connector") for c in net.record["network"]["connectors"] if c["id"] == n.name and set(c["accounts"]) == {into, out}]
    standbys = [s for s in net.standbys for n in connectors if s.name == n.name + "/standby"]
    plan = dict(who=rng.choice(fixed.get("who", "connector,standby,kill,pause").split(",")), lag=float(fixed.get("lag") or rng.choice([0, 0.7, 1.5, 3, 4])))
    for side, ledger in dict(into=into, out=out).items():
        menu = ["none", "dark"] + ["kill", "pause", "apart", "apart", "isolated"] * (len(net.select("ledger", ledger)) > 1)
        plan[side] = fixed[side] if fixed.get(side) in menu else rng.choice(menu)
    orders = [customers.order(key, f"{into}:{12 + i}", f"{out}:{16 + i}", 10, "universal", 2.5, "ignore") for i, key in enumerate(keys)]
    for key in keys:
        net.record["orders"][key]["aim"] = plan
    await asyncio.gather(*map(customers.pay, orders))
    deadline = micros(orders[0]["deadline"])
    start, end = deadline - int(rng.uniform(0.15, 0.6) * SECOND), deadline + 10 * SECOND

    async def accept(order, early):
        await sleep_until(deadline - early)
        if id := customers.offers.get(order["key"]):
            await customers.call("accept", order["receiver"], "POST", f"/offers/{id}/accept", offer=id)

    await asyncio.gather(*(accept(order, (1 + i) * 120_000) for i, order in enumerate(orders)),
                         strike(net, out, plan["out"], connectors + standbys, start, end),
                         strike(net, into, plan["into"], connectors + standbys, start + int(plan["lag"] * SECOND), end),
                         leave_one_claimer(net, connectors, standbys, plan["who"], start, end))


async def aim_at(net, corridors, until, rng, fixed):
    count = 0
    while now() < until and not net.record["stuck"]:
        into, out = rng.sample(rng.choice(corridors), 2)
        count += 1
        await aim(net, f"aim-{into}{out}-{count}", into, out, rng, fixed)
        await asyncio.sleep(3)  # For links to be made again, and for a slow ledger to be forgiven.
