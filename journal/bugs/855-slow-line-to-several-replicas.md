# 855. A batch on a slow line to a ledger of several replicas makes a claim late, and the connector loses money

- State: fixed
- Class: A
- Takes: plain use, on a line of some hundreds of kbit/s
- Found by: a tester of the fixes
- Tests: `TestAClaimCrossesAShapedLineInTime`, `TestAClaimCrossesASlowLineInTime`, `TestANewLinkIsNotTakenToBeAsFastAsTheLast`

**The fix.** One window covers all that a connector sends to a ledger, by any link or detour, and starts small on each new route. The leader keeps another on the changes that it sends back. [The journal](../claims-on-a-line.md) has the measurements, and what remains.

The rest of this page is from before the fix.

**How it showed.** Nobody is hostile. A batch of 1,000 payments crosses a line of 400 kbit/s to a ledger of three replicas, while the connector has a universal payment to claim there. In about half of the runs the claim is late.

The tester saw this in 3 runs of 3 after the first fix of bug 852, and in none of 3 with release bd3c8e13. It is an old bug all the same. With real processes, and a proxy whose links take turns on the line,
bd3c8e13 lost in 3 runs of 6, the code with [the wide link](854-batch-on-a-wide-link.md) in 2 of 6, and the present code in 3 of 6. The tester's own proxy was not at hand, so its runs were not repeated exactly.
At 800 and 1,500 kbit/s bd3c8e13 was paid, in one run each. Larger batches and long routes were not tried, and can need a faster line.

**Promise broken.** A connector whose outgoing escrow executed can claim the incoming one, however much others send (P3).

**Cause.** Only a lone replica's link is kept short. With several, up to 4 MB of commands may be ahead of a claim, and this batch is 310 KB. The claim is to pass them as a copy to the followers, whose links should be empty. That fails in two ways.

1. If the links share one queue, the copy is behind the batch too. That loses at 200 kbit/s, and is what the test shows.
2. If they take turns, a slow link is taken for a cut. Nothing of a TLS record can be read until all 16 KB have come, and under about 500 kbit/s that is longer than the 250 ms after which a peer counts as silent.
   The connector takes a [detour](../../docs/protocol.md#detours) by a follower, sends the whole batch again, and then does the same by the other. Every link is then full, with a megabyte in all. Whether the claim is in time depends on where it falls among those turns. This has no test.

**What was tried.** Three fixes were built, and none was kept. Each cell is one run, and gives the time from the receiver's acceptance until the sender was charged.

| The line | kbit/s | bd3c8e13 | 64 KiB in the leader's link | Records of 1,400 bytes |
|---|---|---|---|---|
| One queue | 400 | 4.5 s | 1.5 s | 4.6 s |
| One queue | 200 | lost | 2.6 s | lost |
| Links take turns | 400 | lost in 3 of 6 | 3.7 s | 3.7 s |
| Links take turns | 200 | lost | lost | 3.8 s |
| Links take turns | 100 | | 4.0 s | 3.8 s |
| That rate for each link | 200 | lost | 1.9 s | 3.7 s |
| That rate for each link | 64 | lost | | lost |

The first gave every ledger the lone replica's [limit on bytes](852-long-routes-on-a-slow-line.md), without the count. Each detour starts the limit afresh, so it still lost.
It also brought [bug 801](801-batch-against-a-universal-payment.md) to ledgers of three replicas on fast lines: 795 of 3,000 orders were refunded 150 ms away, and 249 of 1,000 at 400 ms, where bd3c8e13 paid them all.

The second wrote to each link in small pieces, which stopped the detours in all but the slowest run. But it does nothing for one queue, where its 1.6% more bytes make a claim a little later than before.
A message with a long route would still be a long silence, and its cost at peak load was not measured. It also has the fault of the third.

The third had a replica count a direct link as heard while any bytes arrive, beneath TLS. Only replicas did so, lest a ledger hold a connector by a trickle.
Where links take turns it stopped the detours, and the claim took 3.7 to 3.8 s: in three runs at 400 kbit/s, and in one each at 200 and 100. A fourth run's result at 400 was not captured.
It was in time at 64 kbit/s for each link too, and still lost with one queue at 200.

But those detours are right when only the leader's link is slow, and then the second and third fixes both prevent them. Here that link has 100 kbit/s, and the followers' are fast.

| Code | Runs | The claim took | Paid, of the batch of 1,000 |
|---|---|---|---|
| bd3c8e13 | 1 | 0.1 s | all |
| The present code | 1 | 0.1 s | all |
| Records of 1,400 bytes | 1 | 3.8 s | 40, with 755 refunded and the rest pending |
| Heard while bytes arrive | 2 | 3.7 and 3.8 s | 25 and none, with 975 and 753 refunded |

So one bad link, which a detour now hides, would refund most of a batch and use up nearly half of a claim's time. No claim was lost in those runs.
Arriving bytes cannot tell the two cases apart: in both the leader's link trickles, and an empty link to a follower answers a `Seek` at once.

**What remains.** A fix must bound what is ahead of a claim across all the links and detours, by the rate that the line has shown. That was not built.
Until then, a standby on a line of its own claims at once, and a longer `message_ms` lengthens the gap.
