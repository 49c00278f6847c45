# Late, though the cores are idle

**The problem.** At 2 million an hour `meridian`'s p99 was [133 ms, against the last release's 64](keeping-step.md). The pacer took any late wake-up for scarce CPU, and a ledger left 84 times that lateness between its entries.
But in a virtual machine a process wakes late on idle cores too.

**The decision.** Up to a millisecond of lateness is excused while the process's cores are idle (`node/idle.go`): all of it if they are idle for 40% of their time, and none below 20%.
**The p99 is mended, for a tenth more CPU. The targets for CPU, for `regional`'s memory and for `world`'s p99 are missed.**

`meridian` at 2 million an hour for 10 s, seed 20611, on 32 cores, with receivers accepting by ID. Every run passed its audit.

| | p50; p99, ms | CPU a payment, ms |
|---|---|---|
| 701b10d5, twice | 51; 126 and 46; 121 | 27.1 and 25.4 |
| Nothing excused | 53; 115 | 16.8 |
| **Excused while cores are idle,** twice | **29; 58 and 28; 68** | 18.9 and 18.3 |
| Everything excused | 30; 53 | 19.1 |

The host took more from 701b10d5's runs than from the others, so its earlier 64 ms is the fairer mark. The first second is still the slowest, at about 120 ms.
**Every figure here but 701b10d5's is from a build that also had the [trials below](#trials-that-are-not-in-the-product), which the product lacks.** The last three rows differ only in the excuse. The top rate was not compared with and without it.

One run of each, on the same build:

| | Result | Must |
|---|---|---|
| `world` for 20 s, with tickets: p50; p99 | 563; **1,419** ms. The p99 was 1,840 in the first second, and about 1,200 from the seventh to the tenth. | 575; 1,230 |
| `regional` for 30 s: ready in; memory; CPU | 14.5 s; **17.5 GiB**; **11.9 cores** | 30; 16; 4 |

`world` is worse than its earlier 1,232, and the cause was not traced. The way in which the lab delays links had also changed.

## What stands in the way

**CPU.** Before this change, `meridian` at 2 million an hour on 16 shared cores made 135 context switches, 62 sends and 13 syncs for each payment. Its profile was flat.
Two Meridians at 110 payments a second woke about 24,000 times a second. That run was starved and failed its marks, so these counts of what needs no payment are rough.

| Cause | Wake-ups a second | Why it stays |
|---|---|---|
| Pings, and their answers | 2,700 | They bound the time to notice a cut. The kernel's retransmissions might do that instead. |
| Replicas' ticks; heartbeats | 2,400; 1,300 | Every timeout counts ticks. Most ticks also sync the log's witness, which is 9% of a replica's CPU. |
| Signed heads | 1,450 | Every watcher is a witness. To tell fewer needs a model. |
| Hearsay; echoes | 1,400; 1,300 | Delays keep changing on a starved machine. |

**Memory.** Of a connector's 7.2 MB, 2.8 are outside its heap. Libraries allocate 3.5 MB as they start, and keep 1.3. With `GOGC=5` it still had 7.2 MB.

## Trials that are not in the product

| Trial | Result |
|---|---|
| Send the follower that no commit needs its appends with its heartbeat, or once a commit is 15 ms late | Its own test failed: that follower had not caught up in 300 ms. The cause was not found. |
| Save the heads in place; have a connector answer a ping at once; give a quiet collector less room; make some tables only when used | With the row above, side by side on `tiny`: 48.5 to 46.0 ms a payment, and 355 to 332 MB. Other changes came between the two builds, and none was measured alone. Saving the heads was a seventh of a quiet connector's CPU. |
| Pin each process to one, two or four cores | 22 to 26 ms a payment against 27 to 29, on noisy cores, and mostly with longer delays. |
