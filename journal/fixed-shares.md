# A fixed share for work that nobody vouches for

**The problem.** With two faulty notaries and four flooding callers on eight cores, a tenth of the honest payments in `TestMadeUpPaymentsDelayNobody` took over a second.
A member [narrowed its windows](verdict-turns.md) once the log had become slow, which left a flood its first two seconds. Narrow windows also hurt honest overload.

**The decision.** The throttle is gone. Work that no ledger vouches for gets an eighth of a member's window at all times, and every way of having a
signature checked on one party's word has a small fixed allowance. [docs/notary.md](../docs/notary.md#sharing-the-committee) has the rules.

These are accepted payments in the case with two faulty members, on eight cores, in seconds. The limit on the 90th percentile is one second.

| | Runs | Median | Longest | Result |
|---|---|---|---|---|
| Windows that narrow | 1 | 0.35 | 1.38 | Failed, at 1.08 |
| A fixed eighth, a burst of 1,024 for wallets, and batches that wait for their `Submit`s | 3 | 0.46 to 0.53 | 1.77 to 1.93 | Failed, at 1.33 to 1.54 |
| **And an allowance for members' entries, and 256 questions for each ledger** | 4 | 0.40 to 0.49 | 0.68 to 1.02 | Passed |

## Where the time went

We logged each honest payment's steps at every member, and every step of the log. The dead proposers were our first guess, and cost only 250 ms each, once.
The rest was processor time. A block of 1 MiB took 60 to 230 ms to count, and a payment needs about six rounds of the core that counts it. So a signature waited 400 ms to be
checked, 300 ms more to be published, and 300 ms to be decided.

Each limit had a large burst, and a flood spends them all at once. Two wallets had 8,192 signatures each, the collector 32,768, and each faulty member 16,384 open
tallies. That is 80,000 checks at every member. Two ledgers filled the rest of each block with lapses, until they had more questions open than an honest one may.

**A wrong guess.** The table's second row is worse than its first. It bounded what honest members publish, but they went on proposing the faulty members' entries, whose
signatures the core checks itself. A member now proposes few signatures that no wallet has submitted to it. Such an entry is not lost, since its author proposes it in its own turn.

## What is left

A faulty member that proposes its own blocks can still spend its 16,384 tallies at the rate that [the log allows it](log-shares.md). A ledger that lies
about its arrivals, together with its wallet, gets the whole window, though only in its turn. An honest payer with more than 32 escrows overdue is refunded through the eighth, even when the committee is idle.
