# Leaving a slow machine behind

**Problem.** Only silence replaced a leader or an active node. In one trial a hub's leader with a slow disk kept its place, and a fifth of its region's payments were prompt. A wallet with a wrong clock failed its payments beside a sound standby ([bug 3424](bugs/3424-wrong-clock-keeps-its-post.md)).
But a change of leader cures nothing if the load follows the lead, and one such change [cost a connector a payment](bugs/3641-a-flooded-ledger-on-a-full-machine-is-late-with-a-claim.md).

**Decision.** Move a role only on evidence that a particular other node would do better. Count the time that it would have saved, forget a third of the time that passes, and move at 800 ms. One stall counts for 400 ms at most.

This is `laggards --on small` at 16 million an hour, on ten cores of a busy machine, in one run. Each fault lasts 8 s, and its mark is 99% within a second from its fourth second on.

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

No role moved while its node was sound. **The cures are quick, and the marks are missed.** The run showed two causes, both changed since and not run again:

- After 2 s of a slow leader, credits had halved, and took four more seconds to grow back. [They now return sooner](credits.md#with-the-beat).
- A full machine excused a wallet's stutter, by half of its lag. It now excuses a sixteenth, until it is starved.

Two more are untouched. A stuttering notary holds up every unanimous batch. And a stalling connector is tried again by all payments at once when its first penalty of 4 s ends.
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
