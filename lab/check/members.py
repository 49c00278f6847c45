"""For run.py --members: each fault of two ledgers falls on a change of their voters."""

import asyncio
import subprocess

import faults
from network import now


def enlarge(network):
    """Gives six replicas to each ledger of the first lane."""
    for ledger in network["ledgers"][:2]:
        ledger |= dict(spares=1, followers=5 - ledger["replicas"])


async def change(net, group, size, timeout):
    """Makes voters of the first of a group, and a spare of the next. Returns the command's status and output."""
    duties = ["--voter"] * size + ["--spare"] + ["--follower"] * len(group)
    command = await asyncio.create_subprocess_exec(
        net.binary, "ledger", "replicas", group[0].folder / "node.toml", "--identities", net.folder / "identities", "--timeout", f"{timeout}s",
        *(f"{duty}={n.name}" for duty, n in zip(duties, group)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    said, _ = await command.communicate()
    return command.returncode, said.decode()


async def finish(net, group, size, do):
    """Runs the command again, as the guide says, and then waits for every replica to name those voters."""
    wanted, limit = sorted(n.name for n in group[:size]), now() + faults.PATIENCE * 1_000_000
    while (result := await change(net, group, size, faults.PATIENCE))[0] and now() < limit:  # The blackout may fall here.
        await asyncio.sleep(0.5)
    while (seen := [(await n.status()).get("ledger", {}).get("voters") for n in group]) != [wanted] * len(group) and now() < limit:
        await asyncio.sleep(0.2)
    net.record["changes"].append(dict(do=do, wanted=wanted, seen=seen, status=result[0], said=result[1]))


async def inject(net, nodes, do, seconds, severe, rng):
    group = rng.sample(net.select("ledger", nodes[0].ledger), 6)
    do = "empty" if do == "corrupt" else do  # Hidden damage could come to light in a lone voter.
    size = rng.choice([3, 5] if do in faults.DISK else [1, 3, 3, 5])
    changing = asyncio.create_task(change(net, group, size, 5))
    await asyncio.sleep(rng.uniform(0, 0.5))
    recovered = await faults.inject(net, nodes, do, seconds, severe or size == 1, rng)
    await changing
    await finish(net, group, size, do)
    if size == 1:
        await finish(net, rng.sample(group, 6), 3, "none")
    return recovered


def judge(record):
    """Returns whether P98 held."""
    changes = record["changes"]
    print("changes of voters:", ", ".join(f"to {len(c['wanted'])} ({c['do']})" for c in changes))
    breaches = [c for c in changes if c["status"] or any(seen != c["wanted"] for seen in c["seen"])]
    for breach in breaches:
        print("BREACH of P98:", breach)
    return bool(changes) and not breaches
