# Copying by offset

A copy asked for whole entries, gave each part 3 s, and halved the parts when that was too little. Each fix of that left a new way to stall: bugs [939](bugs/939-large-entry-on-a-slow-line.md), [972](bugs/972-pauses-leave-very-distant-parts-small.md) and
[979](bugs/979-large-entry-shares-its-stretch.md). Now the source turns its log or its checkpoint into a stream of bytes, and the asker fetches pieces by offset. A copy fails only when no piece has come for 3 s, and it then goes on from the same byte.

These are real processes, with real TCP through a router with a deep queue (`TestAReplicaCatchesUpOverAShapedLine`, two runs, which differed by under a second). The figures from before are from the bugs' pages, with similar loads and another way of slowing the line.

| Line | Payments missed | Ready after, before | Now |
|---|---|---|---|
| 150 kbit/s | 200, and a batch of 80 | over 120 s, in five runs of seven | 22 s |
| 300 kbit/s | 600 | over 150 s | 31 s |
| 1 Mbit/s | 600 | 49 to 61 s | 7 s |

At 300 kbit/s the log had about 1 MB, which the line needs 26 s for.

## The window

Our first window doubled from 64 KB until pieces came half a second late. It passed the simulated tests. But 64 KB is 3.4 s of a line of 150 kbit/s, and a queue of over 0.6 s makes the watchdog end the other links on it.
So we deleted it for `flow.Window`, which claims use: it begins at 3 KB, and grows fourfold in a round trip. The round trip that it allows for is the least that any piece has taken. A replica half a second away still catches up with a ledger that grows by 4 MB a second.

The asker keeps one stream, and not one for each source, because a snapshot's rows are staged in the store, and two snapshots must not mix there.
A stream that has had no byte is not resumed, so a source never has to make the same first byte twice.

## Not sending it again

After a copy, raft sent the same entries again ([bug 938](bugs/938-probes-repeat-the-copy.md)). There were two causes, and a fix for each. In the simulated test the log has 694 KB, and under 10% more is sent.

| Without | Bytes sent |
|---|---|
| Probes that leave out entries of over 16 KB | 1,147 KB |
| A follower's acknowledging its whole log, when that ends in its leader's term | 1,307 KB |

A probe of under 16 KB is as it was, so a failover takes no extra round trip.

## What is left

A source that restarts has lost its streams, and so has one that is not asked for a minute. A snapshot then begins again. The window was not measured on a fast line with a large snapshot.
