# Rationing a connector's money

**Problem.** An abort refunds everything, so anyone can lock a connector's money for free. With no defence, on real
processes, `grief` paid 78.9% of honest payments in its worst ten seconds. The easy answers are barred by honest traffic:
most senders are new, nobody has a record at time zero, and 60% of `inflight` is honest and waits for minutes.

**Method.** A model played a workload through the real policy and the real route search, on virtual time, with a copy of the
wallet's steering. Ledgers and notaries were only delays. It was removed once the design was chosen, since nothing kept that
copy true; commit 76ace98 has it, as `lab/grief`. It agreed with the real network, seed 1 at 2M/h:

| `grief` | Verdict | Honest paid within 1 s | Worst 10 s (model) | Slow paid (model) |
|---|---|---|---|---|
| limits off | failed | 94.034% | 78.9% (78.8%) | 94.7% (94.6%) |
| limits on | passed | 99.991% | 99.96% (100.0%) | 98.8% (98.8%) |

Each is one run, on a machine busy with other work. Everything below is the model's.

## Two designs

**Buckets,** after BOLT proposal 1280 (commit f27e5dc, `lab/grief/buckets.go`). Capital is cut into fixed parts:
40% for anybody, of which a corridor may have two thirds; 10% for congestion, one small payment to a party; the rest for
parties whose reputation covers their worst case. A general part of 70% let griefers hold 51–58% and paid hardly more.

**Thresholds,** as in a switch's shared buffer, and [what we kept](../docs/liquidity.md). A crowd may hold a multiple of
what is still free, and the multiple depends on the parties' standing.

| Workload | None | Buckets | Thresholds |
|---|---|---|---|
| `grief`, seeds 1, 2, 3: honest paid in the worst 10 s | 78.8, 78.5, 81.5 | 99.9, 96.6, 99.9 | 100, 100, 100 |
| the same: slow paid | 94.6, 95.4, 96.0 | 98.9, 98.8, 99.1 | 98.8, 98.7, 98.9 |
| the same: griefers' peak share of the accounts that they reach | 86, 85, 86 | 32, 36, 33 | 34, 36, 34 |
| `grief` at 10M/h: worst 10 s; slow paid | 66.3; 92.7 | 100; 99.6 | 100; 99.5 |
| `meridian`, `inflight` (three seeds, and one at 10M/h), `race`: least paid | 100.000 | 99.999 | 100.000 |
| `slow-ledger`: honest paid | 99.89 | 99.61 | 99.87 |
| Rounds of proposals a payment: `meridian`; `inflight`, seed 1 | 1.01; 1.06 | 1.01; 1.46 | 1.01; 1.24 |

Our own scenarios replace `grief`'s griefers for 30 s. They aim at eight times the thinnest link of the four busiest
corridors, with payments of ordinary sizes and deadlines. Percent of prompt honest payments paid, on those corridors / elsewhere:

| Scenario | None | Buckets | Thresholds |
|---|---|---|---|
| `fresh`: new accounts for every payment | 45 / 92 | 62 / 100 | 61 / 100 |
| `fresh-long`: with 30 s deadlines | 46 / 93 | 100 / 100 | 100 / 100 |
| `fresh-wide`: twelve corridors, both kinds of deadline | 21 / 71 | 55 / **76** | 54 / 99.7 |
| `whale`: with some payments sixty times as large | 32 / 90 | 60 / 100 | 60 / 100 |
| `sink`: first lures a quarter of honest payments and holds them | 46 / 92 | 62 / 100 | 62 / 100 |
| `hundred`: a hundred accounts | 45 / 92 | 99.9 / 100 | **93** / 100 |
| `sleeper`: earns a record for a minute, then spends it | 45 / 92 | 99.3 / 100 | **92** / 100 |
| `last-moment`: pays itself, 500 ms before the deadline | 49 / 93 | 99.9 / 100 | 100 / 100 |
| `wallet`: a wallet that invents pseudonyms and destinations | 45 / 92 | **67 / 92** | 100 / 99.99 |
| `flood`: that wallet's proposals, never prepared, on one corridor | 29 / 99 | **68** / 99 | 100 / 100 |
| Honest: everybody new; a new slow merchant; a payroll burst | 100 | 100 | 100 |

Buckets do as well on `grief`, and better against a gang of moderate size. But the general bucket is one thing that anybody
can fill: with two corridors on a link or one lying wallet, every newcomer is shut out, and newcomers are most of the
traffic. Thresholds keep the harm on the corridors attacked, so we chose them. Buckets with a quota for each wallet would
mend `wallet` and `flood`, and not `fresh-wide`; we did not build that.

The price is that **most capital is not kept for parties with a record.** Newcomers on one corridor get 37% of an account,
but on many they can reach 75% with each kind of deadline. In peace the defence costs the extra proposals above, no payment
over 60% of what is free, and 2 µs a payment (`BenchmarkPayment`, on a busy machine; 5 µs on a swamped one).

## Wrong guesses

- *A payment that executes has paid its way.* At first it earned nearly full credit however late. `last-moment` then
  became the best-known party and left 56% on its corridors (74% with buckets). Now lateness earns less than it costs.
- *One limit on everybody is harmless.* It was the general bucket again: three sieges, or one payment of 60% of an idle
  account, filled it, and `fresh-wide` left 91% elsewhere. Quiet corridors now get past it.
- *A lapsed proposal is the wallet's fault.* A simulator story showed one lapse, behind a cut link, making a wallet suspect.
  It now takes a flood.
- *A griefer's wallet should stop steering it to connectors with room.* That moved `hundred` from 95.9% to 96.5%; dropped.
- Not tried, by argument: debts for crowds would let a griefer close a corridor with less of its own money; debts for
  senders are the sink attack.

## The best attack that still works

[Standing consent](standing-consent.md) has since ended this for receivers that accept automatically.

`fresh`. Nothing tells a new account that will stall from one that will not, so on a besieged corridor newcomers lose what
the griefer wins: 39% of honest payments there failed. Against four corridors it asked 3,400 times a second, locked 413
payments a second with two new accounts each, and kept about $227,000 of its own locked ($734,000 with no defence, for 55%
there and 8% elsewhere). It pays no fee, and 3 s deadlines work as well as 10 s. Other corridors, the other kind of deadline,
and parties with credit at a connector still get through. Only a price on accounts or on aborts would end it, and the first
is the wallet's to set. A griefer with long deadlines needs as much money and almost no effort, for up to `max_hold`.

A stalling next hop was not modelled. Honest wallets route round it and call the payment off; with a wallet's help it is
`wallet`, under the limits on an origin and on a next hop.

## The finer rules at 9f295ec1

[The manual](../docs/liquidity.md#the-rule) has the main rule.

Heavy parties can come to hold more than their limit, as the first in a corridor or as the free money shrinks. Whatever they hold, the corridor's other newcomers may have 1/16 of what is free, so a few large payments cannot shut small ones out. That room is at most an eighth of the `newcomer` limit, and never takes a corridor past the `known` limit.

One origin wallet, one destination or one next hop may hold twice a corridor's limit, and everybody together 2.5 times.
Those wider limits double for a corridor that holds little, so that a few sieges do not shut out the rest. Prompt payments, other deadlines up to `brief`, and longer ones are three classes that are counted apart, so a siege of one does not shut out the others. Newcomers
together can fill 75% of an account with one class. The largest single payment is 60% of what is free.

**Records** are in value × seconds. A payment executed within a second earns each party 120 s of its value, and a slower
one less. Each further second, up to the deadline or our escrow's expiry, costs the receiver four; beyond six seconds a payment costs more than it earns. Only a refund
puts a receiver in debt, and not that of a payment in the prompt class. A sender loses only credit that a payment needed to get in, so a receiver cannot ruin those who
pay it. Credit halves in a day, and debt in two minutes. Parties are pseudonyms that the origin wallet seals for each
connector, and count only within that wallet. An account remembers up to 32,768 parties of each kind of record, in 384 kB, and forgets the smallest first. Records are saved in `data/` each minute; without them everybody is a newcomer.

**Dust,** a great many tiny payments, passes any limit on value, so the number of payments is shared out too. A connector carries at most 160 MB of escrows, which is well within what a ledger holds for it.
It also forwards at most 8,192 universal payments whose outgoing escrows expire in the same second, because it must be able to claim them all if they execute at their last instant.
A proposal takes its place among those, so that the connector does not agree and then refuse.
Of each bound, an origin (a sender's wallet) may have half of what other origins leave, and a sender half of what its origin's other senders leave of that. A reserve of a further quarter lets each newcomer have a 1,024th, however much the others have taken. Beyond it the answer is `over_limit`.
When 4,096 of one sender's voids or hand-backs are waiting for a ledger, or 16,384 of one origin's, the connector leaves their further escrows to expire.

**Proposals** fall under the same limits and lapse after 2 s. One wallet's may hold `newcomer` percent, or `suspect`
percent once many have come to nothing.
