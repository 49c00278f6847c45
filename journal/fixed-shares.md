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

## Two cores, again

We looked again once notaries voted on receivers' batches. **Both attacks on a committee still fail on two cores, and the cause is the system, not the attackers' own load.** While they run the seven notaries
take about 160% of the 200%, and the attacking process 10 to 40%. Each figure is the median time of an accepted payment in one run, in seconds. The limit on the 90th percentile is one second.

| | Same payments | Different | Forgeries | Faulty members | Dust through a connector |
|---|---|---|---|---|---|
| Eight cores | 0.18 | 0.17 | 0.17 | 0.32 | 0.07 |
| Two cores | 2.6 | | | 6.3 | 3.6 |
| Two cores, and a quarter of the attack | 2.3 | 1.8 | 2.8 | 6.1 | 4.2, with as much dust held |
| Two cores, and 100 unvouched observations a second from each member | 2.4 | 1.7 | 5.0 | failed | **0.25, passed** |
| Two cores, and bulk paced by strain | | | | | 0.55, 0.68 and 0.96; all failed |

A quarter of the attack does as much harm, because a window is no rate: the log works through unvouched questions as fast as the processors let it, and every honest step then waits for one.
Pacing the log mends the dust. It does not mend made-up payments, whose cost is in reading, hashing and looking up what callers and faulty members send; that profile is flat.
We did not keep the pacing. At a rate that passes, a payer's 25,000 refunds would take minutes on any busy machine, with connectors' money locked meanwhile. The version paced by strain, which was not committed,
let each member publish 1,000 bulk questions a second at a strain of 0.5 ms, and fewer in proportion beyond. A mend must charge every unvouched input, at every stage, to one budget of processor time that shrinks with the member's own share of the machine.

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

## Each sender's allowance

**Made-up payments go slowly.** A notary cannot tell one from a real payment, but a ledger can count the real ones. Its leader sends `Arrivals`, and its
wallet has credit for that many new payments. Beyond its credit a wallet's `Submit`s wait, and one whose deadline comes is still in time.
One that has waited 2 s makes way for the wallet's newer ones.
Others can make a wallet decline payments and repeat itself, so a payment that its ledger has barred earns credit too, and one that is decided needs none.

| Sender | New payments that it may start at one notary |
|---|---|
| A wallet | Those that its ledger reports, and 200 a second more, in bursts of 1,024. It may send 160,000 answers a second while it has credit and otherwise 10,000, in bursts of five seconds' worth, and have 32,768 signatures waiting to be checked. Members vote for all its full batches and 200 others a second, in bursts of 1,024, and the rest go by the log. However full others keep the room, its answers may start an equal part of 65,536 undecided payments, and at most 4,096. |
| A ledger's replica | Any number by `Ask`, within its ledger's part of the 65,536 undecided payments that a committee has room for. A ledger's replicas count as one caller. Its `Submit`s have no credit, so they go at 200 a second. |
| Another notary | None as a caller. Its rumours are published at 800 a second, and after 8,192 at 100 a second. Only a flush goes faster. |
| A notary's entries and votes | 1,000 signatures a second that no wallet has submitted, in bursts of 2,048. Beyond that an entry waits for its author's own turn to propose. It may send 1,000 `Votes` a second, and show as many signatures. |
| Anyone else, and a wallet's `Ask`s | 100 a second, in bursts of 500 |

A false signature costs its sender twenty true ones. Each signature in that answer also uses up one of the payments that are taken on trust, up to a second's worth in debt, and a wallet in debt cannot spend its ledger's word.
Answers that have made way for newer ones run up a debt of their own, which holds back only such answers.
A sender may have 1,000 old pages read a second, and those never evict the pages that are gathering endorsements.
Whatever is beyond a limit is ignored, and its sender asks again.
