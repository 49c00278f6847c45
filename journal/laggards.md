# Leaving a slow machine behind

**Problem.** Only silence replaced a leader or an active node. In one trial a hub's leader with a slow disk kept its place, and a fifth of its region's payments were prompt. A wallet with a wrong clock failed its payments beside a sound standby ([bug 3424](bugs/3424-wrong-clock-keeps-its-post.md)).
But a change of leader cures nothing if the load follows the lead, and one such change [cost a connector a payment](bugs/3641-a-flooded-ledger-on-a-full-machine-is-late-with-a-claim.md).

**Decision.** Move a role only on evidence that a particular other node would do better. Count the time that it would have saved, forget a third of the time that passes, and move at 500 ms for a leader, or 800 ms for an active node. One stall counts for half of that at most. Work also leaves a machine that says it is crowded.

Each of `laggards`' faults lasts 8 s, and its mark is 99% within a second from its fourth second on. These are single runs, with the percentages within a second.

| Fault | `small` at 16 million on ten cores: moving at 800 ms | At 500 ms | `meridian` at 61 million on 24 cores: 9966010b | With all changes, on a host that stole 7% |
|---|---|---|---|---|
| A leader's disk | 88.0 | 99.6 | 57.8 | 37.5 |
| A leader's line | 86.9 | 99.8 | 94.3 | 61 |
| A leader stutters | 99.6 | 99.6 | 95.3 | 77 |
| A wallet stutters | 100, at 12 million | | 100 | 71 |
| A connector's clock | | | 100 | 98.4 |
| A notary stutters | 99.5, at 12 million | | 99.8 | 87 |
| A connector stalls | 99.7 | 99.2 | 99.3 | 99.9 |

**On Meridian the marks are not shown to be met.** With standbys and half its payments universal, it takes 20 of its 24 cores on a good host. The last run was late from its first second, before any fault, so it says little of the cures.

## What each change gains

| Change | Before | After |
|---|---|---|
| A slow sync counts the time since the last one, and a leader moves at 500 ms | A hub's leader left a slow disk after 2.7 s, and its backlog took two more to clear. | The first two rows above |
| When a connector's penalty ends, it gets one payment until it has carried one | 95.9%, with a second wave of late payments 5 s after the first | 99.7%, with none |
| A replica that was handed the lead keeps it for a minute, whatever its disk does short of hanging | With disks that stall by turns, a test's lead moved up to 9 times in 48 s. At 800 ms it had moved up to 4 times. | Once |

The quicker hand-over had passed the test in which every disk is slow, since that one's syncs never differ by a factor of two. A benchmark whose one disk stalled made us look again.
With syncs of up to a second the lead still moved twice, and we first put that down to the rule on hung disks. In fact the heir had been too slow to be elected, and the old leader tried again. It now waits a minute too.

## A crowded machine

A host that takes half of a machine delays each of its nodes by tens of milliseconds, which is too little for any of the evidence below. So a node reads how much of its machine's time is not idle, and counts stolen time twice.
From 90%, a leader hands over to a follower whose figure is 30 points lower, and a connector tells its wallets, which pass it over for 15 s if their own figure is that much lower. Nodes of one machine all read the same, so nothing moves there.

This is `small` on nine machines of one core each, with a real-time process that takes one of them in bursts of 8 ms. Each pair has one seed, and ran in turn on a busy host.

| Million an hour; share taken | p50 and p99 in ms, without | With |
|---|---|---|
| 16; 55% | 752; 4,710 | 294; 617 |
| 16; 55% | 380; 1,284 | **447; 2,483** |
| 9; 65% | 400; 4,580 | **454; 4,874** |
| 9; 65% | 324; 1,031 | 300; 521 |

**Two pairs gained and two did not, so the gain is not established.** In the third, the last five seconds were prompt both ways. In every slow run the committee had left its fast path, with three to eight times its usual packets of consensus. `small` has no spare notary.
On 32 quiet cores, with `meridian` at 30 million, the same injection changed nothing either way, and we did not find out why.

In one run of `national` on separate machines, leaders handed over 193 times, 107 of them in the first 10 s of load, when most machines were briefly crowded. That start was late for 20 s, where the last had been for 5, though 41 new committees are the likelier cause. Nothing now moves while a network settles under a new load.
From its 30th second that run had a p99 of 850 to 1,050 ms with five machines robbed of 30 to 60%, against 900 to 1,900 before. Much else had changed too.

We first compared processes' waits for a CPU. On one slow machine those ranged from 1 to 15 ms, by how busy each process was, so they cannot tell a machine from its neighbour.

## The first trial

This was `small` at 16 million an hour, on ten cores of a busy machine, when a leader moved at 800 ms.

| Fault | The role moved after | Paid within a second |
|---|---|---|
| A leader's syncs take 150 ms longer | About 2 s | 71% |
| A leader's line takes 100 ms longer each way | About 2 s | 59% |
| A leader stops for 300 ms in every 375 | About 2 s | 94% |
| A wallet does | About 7 s | 85% |
| A connector's clock is a minute ahead | About 1 s | 99.9% |
| The leading notary stutters | It has no role to lose | 64% |
| A connector stalls | | 97.6% |
| One region is ordered two fifths of the top rate more | | 100% elsewhere |

No role moved while its node was sound. **The cures are quick, and the marks are missed.** The run showed two causes, both changed since:

- After 2 s of a slow leader, credits had halved, and took four more seconds to grow back. [They now return sooner](credits.md#with-the-beat).
- A full machine excused a wallet's stutter, by half of its lag. It now excuses a sixteenth, until it is starved.

We took a stuttering notary for a third cause. Ledgers list it, and wallets then found a committee without it if there is a spare, and later runs met that mark with no change.
An earlier run on 24 quiet cores, of Meridian at 61 million, met none of the marks, and was late before its first fault.

## The evidence

| What is slow | How the leader knows | Why not the obvious way |
|---|---|---|
| Its disk | A follower's acknowledgement waits for the leader's own sync, for longer than it took to come and 40 ms more. | A sync's time, as a core sees it, includes the rounds around it. A sound leader at its top rate would look slow beside an idle follower. The two events here come through the same rounds. |
| Its line | After a slow commit, the replicas time each other. Its round trip to a majority is twice a follower's, and 120 ms more. | Its own round trips cannot tell a slow line from replicas that are far apart. |
| Its processor | Its ticks are late by as much. | The wait for a CPU is measured only on shared machines, and misses a stopped process. |
| An active node | Its answers to echoes take over 150 ms, or 300 ms while it is sending other things, and its partner's take under a quarter of that. | |
| Its clock | The answers are over 2 s from the log's time, and its partner's are not. | The leader's own clock may be the wrong one. |

A follower on a strained machine reports 25 times its wait for a CPU, since it would wait so often if it led. A replica that has handed over for its line or processor says so for a minute, and its successor then blames the load.
In a flood on eight cores, that allowed one handover, and no claim was slow.

## Wrong guesses

- **Timing an acknowledgement from the start of the sync.** Over a slow line the log always has a newer entry, so no acknowledgement ever covered it, and the line was never suspected. One entry at a time is timed now.
- **A pulse on every late tick.** On a starved network of 160 ledgers that made 4,000 packets a second. Pulses are now up to 1.5 s apart while every follower is slow too.
- **A follower's lateness by its last tick.** One that has had no tick at all looked sound.

## What stands in the way

Nothing in a core tells a slow processor from a busy one, so the margin of 120 ms must leave room for a sound leader's longest rounds. A processor that is only twice as slow is therefore kept.

A notary on a crowded machine still holds up its committee's verdicts, by less than the 150 ms at which ledgers list it. The next step is for it to tell wallets as a connector does. We left that out, since wallets on different machines would disagree, and more committees were what once sank `national`.
A wallet without a standby cannot leave its machine at all.
