# A claim waits behind a bounded time

**The problem.** A connector's claim, and the news that calls for it, share a line with all its other traffic. On a slow line a batch of ordinary payments made the claim late, and the connector lost its money ([853](bugs/853-slower-line-still.md), [855](bugs/855-slow-line-to-several-replicas.md)).
The limit that protected a lone replica's link had a batch to a distant ledger refunded ([801](bugs/801-batch-against-a-universal-payment.md)). Each earlier fix had been a fixed count of requests or bytes, which is too much for some line and too little for another.

**The decision.** Each direction has one window, which is sized in time (`flow.Window`). A pressing claim may take a second connection (`link/ahead.go`). A connector measures its line, and takes on no more claims than that carries (`ledgerclient/gauge.go`).

**The table.** Real processes and real TCP, through a router with a queue of 4 MB (`lab/shaped`). A batch of 1,000 crosses the line, and a receiver accepts 4.5 s later. Each cell is one run, and gives the time until the connector was paid. It has 7.75 s, and here about 2.4 s more.

| The batch is ahead of | kbit/s | Replicas | Neither | Second connection alone | Window alone | Both |
|---|---|---|---|---|---|---|
| the claim | 56 | 1 | lost | lost | 0.9 s | 0.8 s |
| the claim | 56 | 3 | lost | lost | 4.5 s | 4.2 s, and 1.4 to 3.4 s in 8 runs with short handshakes |
| the claim | 200 | 1 | 3.9 s | 1.8 s | 0.7 s | 0.8 s |
| the claim | 200 | 3 | 1.9 s | lost | 0.7 s | 0.6 s |
| the news | 56 | 1 | lost | lost | 0.2 s | 0.6 s |
| the news | 56 | 3 | lost | lost | 0.3 s | 0.2 s |
| the news | 200 | 1 | 4.0 s | lost | 0.9 s | 0.7 s |
| the news | 200 | 3 | lost | lost | 0.3 s | 0.9 s |

"Neither" is this code with both switched off, so it also lacks the old limits. Eight networks ran at once on four cores. The window does all the work on a slow line. The loss in the other direction had not been filed: the leader allowed 2 MB of changes in the link.

## The window

Bytes that were sent after some time, and have been read by now, show a rate. The window is that rate times 250 ms and the published round trip. One formula serves the client and the leader, and it keeps one entry for each batch.
Three choices were made by trial.

| Choice | What was tried | Result |
|---|---|---|
| Where it starts | 8 KB | At 56 kbit/s the claim took 3.9 s with one replica, and 5.5 s with three. |
| | 3 KB, which was kept | 1.0 to 1.3 s, and 2.2 to 4.5 s. |
| What an empty line's round trip is | The least that has been seen, with growth of 8 | Bug 801's test failed: 27 of 200 refunded, and 128 in bug 800's. The least was from before the route grew longer. A first window of 14 KB for distant lines failed for the same reason. |
| | The published one, with growth of 4, which was kept | Both pass, and two fields went. A near line may briefly hold four such round trips, which is 800 ms. |
| How long a batch counts as proof | Until a newer one is read | A proof from before an idle time let 45 s of bytes into a line that had slowed. |
| | One window's time | A full line swung between empty and 800 ms. |
| | Twice that, which was kept | It holds under 600 ms, and carries over 75% of its rate. |

Timing the gap between two echoes was rejected on paper. A TLS record is read whole, so both would arrive together on any line, and prove any rate.

**What adding up bytes had hidden.** By arithmetic 8 KB is 1.2 s at 56 kbit/s. On real TCP a queue of over about 650 ms makes the idle links to the followers retransmit twice, and the watchdog takes them for cut.
Both ends then dial, and each handshake carries 3.3 KB of post-quantum key shares, so the queue passes 2 s and dials time out. That is why the window starts so small. It is also why a dial that has met a queue, and a second connection, offer only X25519.
The cost is that those connections have no post-quantum secrecy, and that whoever can delay a dial can cause this. Letters never had any. The watchdog still ends such links once at the onset, since a follower has no way to tell a queue from a cut.

## The second connection

It gains nothing on a slow line. It is for a leader that is flooded just after a large window was sent, and reads one message in each round. `TestAPressingClaimOvertakesWhatAFloodedLeaderHasNotRead` has that case, in a model.
It is dialled only when a pressing claim would find over 8 KB ahead of it, so an ordinary network has none. Until it is up, the claim goes by both connections, so a dial that fails loses nothing. If it ends later, the link ends, and all is sent again. That needs no timer.
With the followers' copies deleted, the three attacks that fill a link under a flood still failed to rob the connector, in one run each on four cores. That was with the first window, of 8 KB. Whether the window alone would stop them was not tried.

## The gauge

Claims and their news go past the window, so a thief can park payments slowly and have them all accepted at once. Here orders came for 70 s with one deadline, at 4 a second on the slower line and 14 on the faster. The line had been fast when it was last measured.

| The slow line carries | kbit/s | Without the gauge | With it |
|---|---|---|---|
| the claims | 56 | 280 forwarded, and paid after 8.1 s | 16, after 0.9 s |
| the claims | 200 | 407, after 5.5 s | 63, after 0.7 s |
| the news | 56 | 225, and all lost | 13, after 0.8 s |
| the news | 200 | 913, of which 235 were lost | 70, after 0.8 s |

Each is one run. At 100 Mbit/s all 980 were forwarded, and paid within half a second, with the first version below.

A quiet line shows nothing of its speed, so the connector sends padded echoes. A series begins at 4 KB, and grows fourfold up to a quarter of what is wanted. A late echo ends it.
The first version let any timely echo clear the record of a late one. At 200 kbit/s the small echo was always timely and the next always late, so the old rate stood, and the connector lost 408 of 829 payments. The real line found that. The first version of the test did not: it sent all its orders at once, and the wallets withdrew nearly all of them with or without a gauge.
To take a line for fast until it had shown otherwise was rejected, since a trickle never fills it. A setting for its speed was rejected, since no default is right.

## What was deleted

The count of 32 requests and the limit of 64 KiB for a lone replica, their lifting while there was nothing to claim, the wait for a link to clear before paying out, the client's copies to followers, and the followers' keeping and passing of them. None was kept.
Reserved claims, notices and the order of claims stay, since they concern the leader's time and not the line.

The tests of those mechanisms went with them. `TestAClaimCrossesASlowLineInTime` now covers both kinds of ledger from 56 kbit/s, in place of `TestAClaimCrossesAVerySlowLineInTime`, `TestAClaimCrossesASlowLineToThreeReplicasInTime`, `TestABatchLeavesAClaimTimeOnASlowLine` and two tests of the constants.
`TestAPressingClaimOvertakesWhatAFloodedLeaderHasNotRead` replaces `TestAPressingClaimWaitsBehindLittleInALoneReplicasLink`, and with the link's tests, `TestAFollowerPassesOnAPayeesClaimAsItFallsDue`. `TestTheLinkIsKeptShortThoughThereIsNothingToClaim` replaces `TestNothingIsPaidOutUntilAClaimWouldFindTheLinkClear`.
`TestAClaimCrossesALineThatHasBecomeSlowInTime` now slows to 56 kbit/s and not 250, but only after the line has been idle for over two seconds. The old limit was fixed, and did not need that.

## What remains

The first two of these were [dealt with later](slowest-line.md).

- **A line that collapses in heavy use.** A window that was proven on a fast line stands for up to two seconds. No window can both fill a fast line and be short on the same line a moment later. A shaper with a large burst misleads it in the same way, by up to four times the burst.
- **Each ledger has its own window.** Several ledgers behind one slow line put up to 3 KB each in it, and each gauge takes the line for its own. Traffic with wallets has no window.
- **Replies are outside the leader's window.** A page of history after a start is 50 escrows, which by arithmetic is over 3 s at 56 kbit/s.
- **A detour has no second connection.** A claim there can wait behind a window that was proven before a flood began. The attack by detours needs eight cores, and has not been run on this design.
- **Not measured:** long routes or a distant line on real TCP, which only the model has, and what the acknowledgements cost at peak load. A ledger that is further away than its `message_ms` says gets a window that grows slowly, and beyond about 270 ms each way not at all.

## The other attacks

Twelve of the attacks on claims were run on the final window, two at a time on four cores, and one failed. `TestAMemberRobsAConnector` needed 42 s to park its dust beside other tests and builds, so half had expired and it stopped in its set-up. It was run once more with less beside it, parked the dust in 25 s, and passed.
