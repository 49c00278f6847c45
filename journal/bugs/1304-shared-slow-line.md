# 1304. A connector loses a claim on a line of 56 kbit/s that several ledgers, or wallets, share

- State: fixed
- Class: A
- Takes: a very slow line to two ledgers, a batch of ordinary payments, and a busy machine
- Found by: a tester of claims on a line
- Tests: `TestAClaimCrossesAVerySlowLineThatIsShared`, `TestAWalletKeepsToTheWindowThatAConnectorAsksFor`, `TestAConnectorsSilentLinkToAReplicaEndsOnlyOnceAKnockOvertakesIt`

**The fix.** While universal money is at stake, a connector's ledgers share one bound on the bytes in its line, and wallets keep to a window too. A silent link to a replica ends only once a later knock is answered first, or after 4 s.
The test is unchanged. It passed in 23 runs of 23, seven or eight networks at once on four cores, and the slowest claim took 2.95 s. [The journal](../slowest-line.md) has what each part gains, and what remains.

The rest of this page is from before the fix.

**How it shows.** A connector has one line of 56 kbit/s. A batch of 1,000 crosses it, and a receiver accepts a universal payment. These are real processes and real TCP, six networks at once on four busy cores, after the fix of [bug 1306](1306-dials-keep-a-line-full.md).

| The line is shared by | Lost | The others were paid after |
|---|---|---|
| two ledgers | 0 of 6 | 2.4 to 6.4 s |
| two ledgers, their wallets and the notaries | 2 of 6 | 3.0 to 8.7 s |

The test allows 3.9 s, which is half of the gap. At 200 kbit/s the claim took 0.8 and 2.1 s, in one run each.

**Promise broken.** A claim waits behind a bounded time, and an honest connector loses nothing.

**Cause.** Each ledger's window is at least 3 KB each way, and traffic with wallets has none: the router held 35 KB for the connector. A queue of over about 650 ms makes the watchdog end links, at times the leader's, and to make them again takes three round trips of that queue.

**What would fix it.** One window for all of a connector's links, which wallets' proposals count against. And a watchdog that dials beside a silent connection, and ends it only if the new one is answered first, which a queue never does. Neither was tried.
Until then such a connector should set `atomic_only`.
