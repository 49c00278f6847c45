# Closings that rest

**The problem.** In profiles from the 200th second of `national`, 30% of the notaries' CPU went to drawing closings. Every member of a committee spends over a second of CPU on one, at the same moment.
A run of 60 s ends before its first closing, so most of our figures leave this out.

**The decision.** The job spreads its work evenly over up to four seconds. It does not rest if a caller has asked for a verdict in that closing, if the closings have fallen behind, or if the node is to stop.
The drawing also copies less. No byte of a closing has changed.

The table has `corridor` at 15 million an hour for 100 s, on two cores, with `horizon = "100s"` so that a closing comes every 25 s. The two runs of a seed went side by side on a shared machine, with their data in memory. None had a breach.

| The p99 of each second, in ms. It is usually 250 to 400. | Seed | The earlier large closing | The later one | Passed |
|---|---|---|---|---|
| No rest | 796 | 935, 814 | 1,790, 2,332, 1,630, 840 | No |
| A quarter of a core, for 3 s at most | 796 | 399, 380 | 1,070, 1,422, 1,242, 1,364, 733 | Yes |
| No rest | 797 | 1,104, 1,605, 835 | 1,292, 1,676, 1,356, 538 | No |
| **Evenly over 4 s** | 797 | 450, 420, 507, 436 | 956, 886, 592, 737, 1,014, 567 | Yes |

So a closing still shows on a machine that has all four members and is 60% busy. On `small` at 7 million on four cores, one closing took the p99 from 492 to 812 ms with no rest, and from 379 to 624 at a quarter of a core, which is within that machine's noise.

## What rested on the old timing

- **A verdict in a span that is closed and not yet sealed** comes only from the closing. So the first question for one ends the rests, and waits at most 90 ms longer than before. A hostile caller can get only the old behaviour.
- **A member copies a closing from the others** if it has not sealed it within 5 s. That is where the four seconds come from. A job that is short of CPU is never ahead of its time, and so never rests.
- **The log takes one closing at a time,** and one holds 131,072 verdicts. At 120 million an hour that is four seconds' worth, so the time is also bounded by a sixth of the span.
- **A node that stops waits for its jobs,** so that ends the rests too.

## Less work

`BenchmarkAClosing` took 387, 377 and 415 ms, and now takes 351, 350 and 331, by turns. It allocates 149 MB, where it did 183. Those runs also had a hand-written digest of a gap, worth perhaps 2%, which we did not keep, since the vectors list only the tags that go through `Digest`.

| In `national`'s profile, of the 129 parts of a drawing | Parts | Now |
|---|---|---|
| Sorting records of 128 bytes | 12 | It sorts keys of 16, and moves each record once. |
| Growing a buffer for each block's digest | 10 | One buffer serves all. |
| Digests of terms, verdicts, gaps and trees | About 45 | The seal covers these, and each member must work them out itself. |
| Compressing | 18 | Unchanged. |

## Not done

- **Drawing in slices on the core's timers,** which the simulator could then test. The job would have to be suspended between rounds, and a seat that ended meanwhile would have to free it.
- **Keeping each batch's IDs and tree in its page,** which would spare 18 parts. A page would be over twice as large.
