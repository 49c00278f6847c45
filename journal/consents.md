# Locking early, under consents

**Problem.** Hops that lock one after another add up their ledgers' commits and the distances between them. To lock in parallel, a connector must put its money in escrow before
it has been paid. It must still never lose that money. And a wallet can now have others lock money without locking its own, which must not make griefing cheaper.

**Decision.** We built [the design](protocol-2.md): the terms require each early connector's signed *consent*, which it gives only on reading its incoming escrow, and which every notary checks.
Locking early is rationed by shares and a token bucket of value × time. We changed the design's rule for that bucket, because it let a hostile wallet keep a fifth of an account locked for nothing.

| A hostile wallet that locks all that it can, and… | Shares alone | The design: only overdue time is charged | **Built: a refund's unbacked time is charged too** |
|---|---|---|---|
| never pays | 25.0% | 1.5% | **1.3%** |
| aborts each payment just before it is overdue | 21.9% | 21.9% | **1.3%** |
| pays just before that, and aborts 50 ms later | 16.7% | 16.7% | **1.3%** |

The figures are the part of a connector's account that the wallet keeps idle, beyond twice the time for which its own money is locked. They come from `TestLockingEarlyGivesAGrieferLittle`, which runs
the real connector for 1,500 s of virtual time with its other limits off. Of the 1.3%, a third of a point is the bucket's first 5 s. The two losing columns are that test with one condition of `liquidity/early.go` removed.

## The rule for the bucket

An early escrow is *unbacked* until its incoming one arrives. The design charged only the time after the incoming ledger's bounds had passed. A wallet that is also the receiver can decline its own
payment within those bounds, and start again, so it was never charged.

The simple repair is to charge all the unbacked time of any escrow that is refunded. That lets a *customer* spend its wallet's allowance: on a ledger that takes 400 ms to commit, 53 declined payments
of a quarter of the account emptied the bucket (`TestASlowLedgersAbortsCostItsWalletNothing`). So the charge is the time before the incoming ledger prepared its escrow, less the time since. An honest wallet's `Prepare` leaves with
its `Lock`, so this is about zero whatever its customers do. A hostile wallet that wants no charge must lock its own money for at least half as long as the connector's.

Two smaller changes: a single payment gets no exemption from the shares, since it can go hop by hop; and an escrow counts as a 16,384th of the account at least, which bounds dust by the same rule.

## What a hostile customer gains

Nothing that we could measure. We ran `grief` on one machine of 8 cores (seed 7311, 300,000 an hour, 60 s), with 40 ms added to every commit so that wallets choose to lock in parallel.
The other column is the same code with that choice turned off. Each was run once.

| | In parallel | Hop by hop |
|---|---|---|
| Paid payments that had consents | 4,984 of 5,100 | 0 of 5,100 |
| Honest payments paid within 1 s | 99.96% | 99.98% |
| Attempts refunded | 649 | 662 |
| Seconds for which their senders' money was locked | 12,576 | 12,545 |
| Seconds for which a connector's was, taking each attempt's longest | 12,549 | 12,516 |
| Latency, p50 and p99 | 107 and 311 ms | 232 and 347 ms |
| CPU for each payment, at this low rate | 72 ms | 64 ms |

Two of that workload's three griefers use deadlines of 60 s, for which nobody locks early.

## Cheats

On real processes, with four ledgers that take 60 ms to commit, the middle connector of three cheated for 4 s of 20. Each run paid all 500 payments and passed the audit.

| Cheat | Payments cheated on | p99 |
|---|---|---|
| `underpay` | 4 | 315 ms |
| `stall`, `forge`, `tamper` | 40 each | 1,750 ms |
| `withhold`, which now keeps back the consent | 119 | 3,390 ms |

Withholding is the dearest, and hop by hop it did an atomic payment no harm. No ledger shows who withheld, so the sender waits, withdraws, and tries again hop by hop.

On the same network a wallet sent 432,000 `Lock`s in 20 s and paid for none, while a connector sent 279,000 forged consents. Some 2,700 escrows were held at once. All 630 honest payments from then on were paid within a second.

In the simulator, a wallet that is also the receiver tries nine tricks on a connector (`lab/sim/theft.go`). Each broken variant of the `consent` and `offer` models that could be written in the code is a planted bug, 18 in all,
and a story catches each as a broken promise. `VETO` and `OFFER_WITHOUT_ESCROW` have no counterpart: there is no such message, and an offer is made from its escrow.

## What else changed from the design

- **The onward slot is named by a hash only when the terms have consents.** A connector or its standby claims a universal payment from the executed outgoing escrow alone, whose key is the incoming escrow's ID.
  A hash would have made every claim depend on having read the incoming escrow, which dust can delay. A `Lock` always has consents, so it can never touch a slot of the other kind.
- **An agreed proposal must match the final terms in all but their consents.** It is now found by the digest of the details, and what was agreed is not judged again. Without the comparison a wallet could
  propose under trusted notaries and pay under its own.
- **A bar's mark is not stored.** The ledger sets it when it shows a held escrow, from the bars that it already keeps. A deposed leader may not know of the bar, so a wallet that has just started waits for a live stream before it offers.
- **A forged consent ends the attempt at once.** The receiver's wallet takes one consent for each requirement, so a forger costs it no more checks than an honest connector.
- **An old `Lock` earns nothing.** Sent again after its payment had executed, it would have found an executed slot, and earned its parties a reputation each time.

## Wrong guesses

- The first run of the griefing test said 0.01%, and passed. The connector was refusing everything, because the test had left its ledgers' reads unanswered. The test now has a lower bound too.
- The story for a forgotten bar passed with the bug planted. A cut link holds its packets, so the decline reached the notaries as soon as the cut healed.

## What remains

A receiver's wallet keeps consents only in memory. After a restart it cannot accept a payment that it had offered until each connector has answered a `Remind`, so a connector that is down or hostile then has the payment refunded.
No acceptance is signed in vain, but hop by hop that payment would have been paid. Keeping the consents of waiting offers on the wallet's ledger would mend it, at the cost of a write for each.

A connector that restarts fills every bucket, and does not count its older unbacked escrows in any share. They end within 20 s.

## A later change: less dust

`flood` showed that a 16,384th was too little. A hostile wallet had 4,096 cents locked early on one account, and they were refunded 7 to 9 s after their deadlines,
in their origin's turn. An escrow now counts as a 1,024th, so an origin has at most 256 that are unbacked.

## The allowance for locking early, at 9f295ec1

| An escrow with no incoming one yet | Limit |
|---|---|
| Its deadline | Within twice `brief` |
| All of one wallet's | A quarter of the free money. Each counts once more for every connector after it, since those will forward it, and as a 1,024th of the account at least. |
| All wallets' together | Half of it |
| The time for which one wallet leaves them so | A token bucket of value × time, which holds 5 s of the whole account and fills at 1% of it a second. Nothing counts after the deadline. |

A connector further on cannot tell whether anything backs the escrow that pays it, and may be much smaller. So one wallet's payments that need consents, and come by another connector, may hold a quarter of an account.
One beyond that is sent back, and its wallet tries it again hop by hop.
