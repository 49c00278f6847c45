# A fixed share for work that nobody vouches for

**Problem.** With two faulty notaries and four flooding callers on eight cores, a tenth of the honest payments in `TestMadeUpPaymentsDelayNobody` took over a second.
A member [narrowed its windows](verdict-turns.md) once the log had become slow, which left a flood its first two seconds.

**Decision.** The throttle is gone. Work that no ledger vouches for gets an eighth of a member's window at all times, and every way of having a
signature checked on one party's word has a small fixed allowance. [docs/notary.md](../docs/notary.md#sharing-the-committee) has the rules.

These are accepted payments in the case with two faulty members, on eight cores, in seconds. The limit on the 90th percentile is one second.

| | Runs | Median | Longest | Result |
|---|---|---|---|---|
| Windows that narrow | 1 | 0.35 | 1.38 | Failed, at 1.08 |
| A fixed eighth, a burst of 1,024 for wallets, and batches that wait for their `Submit`s | 3 | 0.46 to 0.53 | 1.77 to 1.93 | Failed, at 1.33 to 1.54 |
| **And an allowance for members' entries, and 256 questions for each ledger** | 6 | 0.40 to 0.49 | 0.68 to 1.02 | Passed |

## Where the time went

We logged each honest payment's steps at every member, and every step of the log. The dead proposers were our first guess, and cost only 250 ms each, once.
The rest was processor time. A block of 1 MiB took 60 to 230 ms to count, and a payment needs about six rounds of the core that counts it. So a signature waited 400 ms to be
checked, 300 ms more to be published, and 300 ms to be decided.

Each limit had a large burst, and a flood spends them all at once. Two wallets had 8,192 signatures each, the collector 32,768, and each faulty member 16,384 open
tallies. That is 80,000 checks at every member. Two ledgers filled the rest of each block with lapses, until they had more questions open than an honest one may.

**A wrong guess.** The table's second row is worse than its first. It bounded what honest members publish, but they went on proposing the faulty members' entries, whose
signatures the core checks itself. A member now proposes few signatures that no wallet has submitted to it. Such an entry is not lost, since its author proposes it in its own turn.

Each new rule has a test, which failed when the eighth, the 256 questions or the allowance was taken out.

**On two cores the attack still fails,** in all four cases. Accepted payments took a median of 2.1 to 6.9 s, and the longest refunds were 1.8 to 6.8 s. On eight cores the notaries
alone use four of them, and the profile is flat: about a fifth goes to reading the flood's `Submit`s and questions and looking them up. The bound on a refund assumes a processor for each notary.

## Honest overload is still worse than it was

We suspected the throttle. It explains part of the loss at most. These are the shares paid by `meridian` at 5 million an hour for 20 s, one figure for each run, on two machines of eight cores, far too few for it.

| | First machine | Second machine |
|---|---|---|
| 774206f | 73%, 74%, 92% | 84%, 95%, 96% |
| Windows that narrow | 45% | |
| **A fixed share** | 53%, 60%, 65% | 69%, 72%, 72% |
| That, with the eighth, the wallets' credit and the allowance lifted | 54% | |
| That, with 50 ms of a round for each peer in the shell, instead of 2 ms | 66%, 71% | |
| That, with 2 ms and four times the node's wait for a processor | 63%, 77% | 78% |

The last three rows each change the fixed share's build in one way. Lifting the notary's limits gains nothing. Longer turns in the shell seem to give back about eight points,
but that is within the spread, and they lengthen a flooder's turn too, so neither was kept. At 2.5 million an hour both programs passed, with 8.9 ms of CPU for each payment before and 9.2 ms now, and medians of 255 and 462 ms.

`corridor` at 40 million an hour paid 55% and 72% at 774206f, 53% with windows that narrow, and 60% and 65% with a fixed share. With the last row's turns it paid 43% and 61%.
In one run each, `storm` at 1 million an hour had its last refund after 10.8 s at 774206f, 13.5 s with windows that narrow, and 12.0 s with a fixed share.

## What is left

A faulty member that proposes its own blocks can still spend its 16,384 tallies at the rate that [the log allows it](log-shares.md). A ledger that lies
about its arrivals, together with its wallet, gets the whole window, though only in its turn. An honest payer with more than 32 escrows overdue is refunded through the eighth, even when the committee is idle.
