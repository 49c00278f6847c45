# 1500. A wallet that restarts with thousands of offers open turns away timely acceptances while it catches up

- State: open
- Class: B
- Takes: a wallet's restart under load, and a receiver that signs half a second before its deadline
- Found by: an independent check
- Tests: `TestARestartedWalletTakesTimelyAcceptances`

**How it showed.** `relay-lab bench brink --on corridor --seed 1507 --rate 5000000 --seconds 40`, on four cores, had 127 breaches of `timely_unpaid`. The wallets were started again at 25.75 s, with some 13,000 payments open.
The one that we traced answered `unavailable` for the next 0.4 s or more, and showed its offers again at 26.34 s. Just 127 unpaid payments were first accepted between 25.75 and 26.05 s. None was split, and nobody was told anything false.

**Cause.** A wallet cannot sign until it has read the escrow again, and the audit excuses it only until its process starts. It used to wait until it had caught up altogether.

It is not new: 701b10d5 had 390 such breaches on the same workload, which we did not trace. At 2 million an hour there were none.

On `meridian`'s network it shows at any rate that we tried, since 40 wallets that restart on one machine make some 20,000 links at once. A wallet also used to wait up to 2 s for price lists before it took an answer, and [no longer does](../siege-or-surge.md#two-other-workloads-when-shortened-to-50-s).
On 16 cores, acceptances were still lost for 2 s after the restart. A wallet could link to its own ledger and its notaries before the rest. That is not tried.

**Traced again,** at 4 million an hour on three cores, with 10,600 payments open and 25 breaches. The two that we followed had deadlines 0.55 s after their wallet's process started.
That wallet was `unavailable` at 0.33 s, took their acceptances at 0.40 s, and showed their offers again at 0.53 s. The three wallets were ready after 0.67 s.
The driver asked again every 60 to 100 ms, so to hold an early call until the wallet is ready would gain no more than that. To sign sooner is to sign before reading the escrow, which promise 4 forbids.
What is left is to read that one escrow ahead of the rest. That was not built. It would shorten the time and not end it, since the audit excuses none of a start.

**Most of it is now mended.** A trace on four cores, with 9,600 offers open at one wallet, showed four waits that no acceptance needs.

1. The rows take several round trips, and each waited behind megabytes of the stream. They were loaded after 666 ms. The stream now begins when they are in, or after 250 ms, and they take 59 to 103 ms.
2. Answers waited for all the customers' own escrows, and for the records of all that came before those, until 1,307 ms. A stream that begins in the wallet's own term shows each escrow with any earlier bar, so an offer can now be answered as soon as it comes.
3. An atomic acceptance waited its turn while every other offer's consents were verified again. One that is near its deadline no longer does.
4. Beyond its first window the ledger sent all the customers' own escrows before any offer. Those that are due within a second now pass them, up to half a window.

| One run each, on a shared machine | `timely_unpaid` |
|---|---|
| Before | 261 |
| With 1 and 2 | 9 |
| With 1, 2 and 3 | 5 |
| Those, and the ledger gives escrows that are due within 750 ms a turn of their own (not kept) | 12 |
| With all four, before the fourth had its bound on a message | 0 |
| With all four | 52 |

`TestARestartedWalletTakesAnAcceptanceBeforeItHasCaughtUp` fails without the second, and `TestAWalletThatIsCatchingUpIsSentAnOfferThatIsNearlyDue` without the fourth. The cost is that a wallet's stream begins later, by 11 to 22 ms in these runs.

**What remains.** In the last two runs no acceptance was lost that fell due as the wallets started. Of the 52, 49 fell due in the 0.4 s after a pause of every wallet, which the workload begins 0.9 s after their restart, and 3 later still.
They were not traced. The wallets may still have been taking in the repeated orders, which would make it [bug 454](454-starved-automatic-receiver.md)'s kind. `meridian`'s network was not tried again.

**With credits that follow the beat.** [They](../credits.md#with-the-beat) have not been shown to close it: its test has no result since.

**With the beat at its longest** it shows under a light load too. `brink --on small --seed 3977 --seconds 100 --rate 300000` had 13 breaches on ten quiet cores, all of acceptances within 0.5 s of the wallets' restart. The wallets took up to 1.17 s to be ready.
A start takes several commits in a row, and each may now wait for a beat. That is a guess: the run was not repeated without the beat.

## With the beat

It is still open. `brink` at 2 million an hour for 60 s, with seed 3852, leaves timely acceptances unpaid in the six seconds after all 40 wallets are killed and then paused. These are single runs on 24 cores of a shared machine.

| | Unpaid |
|---|---|
| Before the beat | 561 |
| With the beat that follows the load | 1,335, while the machine was busier |
| With it set to 200 ms | 327, and 120 on 32 quiet cores |
| The same, with a starting wallet's writes exempt from the beat | 423 |

So the beat is not the cause, and these runs are too noisy to say whether it adds to it. It does slow a restart: each of the wallet's first commits waits for a beat, and five in a row took 400 ms in a test.

## The handshakes

Most of what remained was a starting wallet's own handshakes, which kept it from its ledger for 690 ms. [It now reads its offers first](../a-restart-and-its-deadlines.md). On 32 cores at the longest beat, 177 breaches became 2, and a run on a poorer host had at least 3. It stays open.

## Fewer handshakes

A restarted wallet [now routes by its saved listings](../a-fault-at-peak.md), and links to connectors by degrees. `TestARestartedWalletWithOffersOpenLinksToConnectorsByDegrees` fails without that.
On 18 cores that other programs shared, a restart of all 40 wallets had 2,448 breaches before and 48 after. The whole of `brink` for 60 s at the longest beat then had 25 there.
Of those, 20 fell due in the 0.4 s after the restart, 3 in the second after the pause, and 2 after a later partition. It stays open, since it has not been run on a quiet machine.
