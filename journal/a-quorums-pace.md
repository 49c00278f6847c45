# A verdict at a quorum's pace

**The problem.** A fast seal needs all seven votes, and on many machines some member is nearly always late. Each cure for that made work. All seven voted to every ledger, published their own observations, and endorsed each page to every ledger.
Ledgers then accused the member, and wallets founded committees, which thinned the batches. In a run of `national` that passed, the slowest 1% spent 577 of their 1,070 ms on the verdict.

**The decision.** A [gathered](gathered-votes.md) batch waits a quarter of a beat for its last votes. The first member from its carrier on that has voted then logs it, and alone sends each ledger the certificates.
Members vote directly only when no seal has been on time for 50 beats. No rule about money changed, and nothing new is stored or sent: the log always could decide such a batch.

## The table

This is `meridian` at 10 million an hour for 28 s, with the beat set to 200 ms, on 18 cores of a shared machine. That is one of `national`'s committees. `lab/scripts/stutter` pauses some nodes. Each row is one audited run with no breach, and counts are for one payment.

| Who pauses | Code | Notaries' packets | Of those, to ledgers | Notaries' CPU, µs | Committees | The verdict, for a typical payment; for the slowest 1%, ms | p50; p99, ms |
|---|---|---|---|---|---|---|---|
| Nobody (12 s) | Before | 0.33 | 0.14 | 194 | 1 | 156; 199 | 357; 668 |
| Three notaries of ten, for 40% of the time and 50 to 300 ms | Before | 1.58 | 0.73 | 398 | 4 | 186; 525 | 421; 1,082 |
| … of which two are members | **After** | 0.58 | 0.15 | 266 | 1 | 203; 368 | 408; 768 |
| Two members, each with some leaders, wallets and connectors, for 45% and up to 400 ms | Before† | 0.94 | 0.48 | 298 | 2 | 183; 593 | 566; 1,942 |
| | **After** | 0.73 | 0.17 | 286 | 1 | 208; 380 | 495; 1,354 |
| Three such groups, and the code before has left the slow members | Before‡ | 1.49 | 0.87 | 243 | 2 | 181; 299 | 422; 1,132 |
| … and all three are members, which is more than f | After | 0.92 | 0.18 | 295 | 1 | 264; 392 | 677; 1,676 |

† The host took 12% in this run and 2% in the next, so only the counts compare. ‡ The machine was 54% idle in this run and 21% in the next. Two more such runs were as unequal, and the new code's, on a full machine, paid 98.4% with a p99 of 2,193 ms.

**The price.** A typical verdict is about 20 ms slower than under the old code, which soon moved to a committee without the slow member where there were notaries to spare. We now stay with it, and pay for a block in each beat that it misses.
With more than f slow members the log is no quicker than they are, and moving would be better. The old code's moves were not chosen well, though: each wallet went by its own route's ledgers, so several committees stayed in use.

## Where lateness made work

| What happened | Now |
|---|---|
| A quarter of one member's votes came 150 ms late, or one batch had no seal after 400 ms. All seven then voted to every ledger. | That takes 50 beats with no seal on time, and under a long beat only one carrier's turns are shown. |
| The carrier was itself the late member, so after 400 to 700 ms all seven published their observations. | The next voter takes its place at once. |
| A page went to every ledger as seven `Votes` and three `Leaves`. | One `Verdicts`, from the member that logged the batch. Deputies remind and stand in as they do for seals. |
| A late member found a batch decided, and pushed whole certificates to all its ledgers. | It only reminds them, if it is on duty. |
| With a member down, no batch was gathered. | They are, and go to the log as soon as a quorum has voted. |
| A leader that had paused read a reminder before the seal, and so had three members send it that carrier's seals for two minutes. | It waits 150 ms before it answers one. |

These were not measured apart. A block costs about 30 packets here, and a member logs at most twice in a beat.

**Refunds.** A member keeps a gathered observation from the log for up to 700 ms, where a quiet committee waited 400. So a payment within 450 ms of its deadline is not treated as gathered.

## Options that we did not build

- **A fast seal of five votes.** Three of those are honest, and the other two honest members and two liars can still make f+1 noes. Abort would have to need a quorum, with a second round in which members lock or release. That changes the rule for money, and every model, for about 50 ms.
- **The carrier tells its deputies when it has sent the seals,** so that they could stand in for one that pauses after voting. By our estimate that meets three payments in a thousand, and under load the deputies would send copies.
- **Every member sends the page's certificates,** or f+1 do. That is quicker if the one who logged the batch pauses, but then the straggler's vote usually brings the seal.

## Why packets had risen

`national` sent 6.8 packets a payment at first, and 9.4 to 10.6 on worse hosts. Notaries account for 1.4 of the rise. [Extra entries](extra-entries.md) took the entries from 0.15 to 0.24 a payment, and an entry brings about 14 packets of replication, changes and forwarding, which is 1.3.
We did not trace the rest. The same code sent 7.7 on better hosts, with 1.15 from notaries. Wallets there sent 0.85 `Submit`s a payment, against 0.5 for one committee.

## Checking seals

A profile of six of those machines had 15% of the replicas' time in `Seals`: half for signatures, a sixth for the trees of the votes, and an eighth for allocation. Each excerpt put 16 KB on the heap for a tree of some 14 leaves, and now takes what it needs. We did not measure that alone.

## Wrong guesses

- We expected ledgers' questions to be much of the cost. They were 0.005 packets a payment on the cluster, and fewer here.
- We expected to cut the verdict's waits. Of its 156 ms on a prompt machine, 100 are the wait for the wallet's beat and 20 for the notary's round, and both buy most of the batching. `beat = '100ms'` on the notaries still trades packets for the first.
