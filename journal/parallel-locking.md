# Which hops lock when, and who is asked first

**The problem.** Across continents a payment spent most of its time on round trips made one after another: a round of proposals, and then each hop's commit in turn.
Locking hops in parallel takes those out, but has connectors lock money before the sender has locked any.

**The decision.** A wallet does not propose where it can expect a yes. It locks every hop at once when two reads of its own ledger show that the sender's escrow is about to commit.
Otherwise the sender's hop goes first. It goes hop by hop when parallel locking would save less than 20 ms, and after a consent went missing. All three plans stay, since each is the fallback of the one before.
[The rules](../docs/protocol.md#the-senders-wallet) are in the protocol.

| `world`, in ms | p50 | p99 | Over the floor, p50 and p99 | Its marks | A hostile customer locks for free | A hostile wallet locks for free |
|---|---|---|---|---|---|---|
| The floor | 495 | 1,030 | | | | |
| **Every hop at once** | **529; 527** | **1,132; 1,158** | 1.07; 1.10 to 1.12 | met, twice | nothing, in the three attacks tried | a quarter of an account at first, and then 1.5% |
| The sender's hop first | 614; 614 | 1,290; 1,288 | 1.24; 1.25 | met, twice | nothing | the same |
| Hop by hop | 691; 668 | 1,452; 1,425 | 1.35 to 1.40; 1.38 to 1.41 | missed, twice | nothing | only what its proposals reserve |
| Every hop at once, after asking everybody | 655 | 1,340 | 1.32; 1.30 | met | | |

Each figure is one run on eight cores, and covers the whole run, the first seconds included. The first is seed 4101 at 300,000 an hour for 45 s, and the second is seed 4105 at 400,000 for 40 s, on slightly later code.
Those rates are what 470 processes can do on that machine, and are far below the workload's own. Every run used direct votes and chose routes by delay. To force a plan, we changed one condition in `send/lock.go` or `send/propose.go`.

With every hop at once, locking took 4 ms more than its floor at the median in the first run, against 114 ms with the sender's hop first and 196 ms hop by hop. The p99 meets the aim of 1.1 times the floor in one run, and just misses it in the other.

## What a griefer can lock

**A customer** can only order payments, so it needs the wallet to send a `Lock` for an escrow that will never exist. `TestACustomerLocksNothingForFree` tries three ways in the simulator, with 20 orders each, two connectors that have 1,000,000 each, and commits of 100 ms.
We took each check out in turn.

| The customer | As built | With its check taken out |
|---|---|---|
| has too little money | 0 | 120,006 for 0.23 s, with no read of the balance |
| has enough for one of its orders | 0 | 120,012 for 0.23 s, if the balance need cover only each order by itself |
| repeats orders that were refused | 0 | `Lock`s leave for an order that was called refused, with no read of the slot |

We found a fourth way on reading the code afterwards. A customer with money sets a deadline that its slow ledger will miss, and that a quick one will not. So an order locks at once only if its escrow has time to commit.
The reads cannot foresee every refusal, such as a ledger's bound on held escrows. The wallet then withdraws at once, and that sender's hop goes first for half a minute.

**A wallet** is not bound by any of this, and a connector cannot see which plan is in use. So the two parallel plans are alike here, and only [the connector's allowance](../docs/liquidity.md#locking-early) limits them.
In the simulator we altered a wallet to send ten `Lock`s a second, each for 0.5% of the account with a deadline of 19 s, and never to prepare or withdraw. It held 26% of the account at the peak, 4.5% on average over 400 s, and 1.5% in the last 200 s.

So the sender's hop first buys no protection that the two reads do not, and costs 85 ms at the median.

## Reading the slot, instead of remembering keys

The design let only an order with a recent UUIDv7 key lock at once. The wallet was to remember such keys for 5 s, so that none could be replayed. That shut out every application that uses its own keys, such as invoice numbers.

The wallet has to read the balance anyway, so it now reads the slot with it. That stops a replay under any key, and needs no memory. `lab/models/orders.pml` was changed to match. It holds, and it fails if the read is left out (`LOCK_FOR_OLD_KEYS`).
The reads go just ahead of the `Prepare`, which does not wait for them. If they are slow or come out badly, the `Lock`s leave when the escrow commits, so the attempt becomes "the sender's hop first" by itself.

Those reads were at first linearizable, and with a ledger's replicas [at three sites](many-machines.md#three-sites-with-protocol-2) they always lost the race: for a leader to check that it leads takes as long as a commit.
So they may now be stale. The leader answers at once if it has been confirmed since the wallet began to watch it, so the answer has everything that the wallet has seen, and all from before the wallet started.
The model needed no change, since it already lets `vacant` stand until the wallet restarts, closes the order or sees the slot filled.

The key's time had a second use. A wallet may crash between its `Lock`s and its `Prepare`, and the next process must not then call the order refused. An order's own deadline serves for that too, since no `Lock` leaves more than 20 s before it.
The price is that for some 20 s after a restart, such orders have the sender's hop go first, and those that fail are called `refunded` though nothing may have been locked. With a UUIDv7 key, that applies only to orders made before the restart.

## Not asking

| `meridian` at 2 million an hour on eight cores, seed 4106, 25 s, one run each | p50, ms | p99, ms | CPU for each payment, ms | Of which wallets and connectors |
|---|---|---|---|---|
| Asking everybody | 471 | 1,450 | 12.9 | 4.3 |
| **Asking only where in doubt** | 303 | 774 | 12.1 | 3.5 |

That rate is near the machine's limit, so a little CPU makes a large difference. Only the second run met the marks. In it, and in the runs of `world`, the share of payments that needed a second attempt rounds to 0.0%.
In `chaos` (seed 4107) 0.9% did, and every honest payment was paid. `tiny`, `race` and `grief` passed too, once each (seeds 4102 to 4104).
So did `grief` with 40 ms added to every commit, which is enough for wallets to choose parallel locking (seed 4108, 300,000 an hour, 100 s): 99.94% of honest payments were paid within a second.

Not asking has costs.

- **A mistyped receiver locks money for a moment,** and the payment ends as `refunded` where it used to be `refused`. Inviting every new receiver would bring the round trip back for nearly all payments.
- **A receiver's wallet that is silently down holds the money to the deadline,** for payments sent before ours notices. Ours asks it first once one of them has been stuck for some 2 s.
- **A connector can turn away unasked payments without blame.** It is then asked first, for twice as long each time. One that behaves for 10 s between its bursts starts again from 10 s, so it can delay a round trip's worth of payments every 20 s.

## Wrong guesses

- **That every late no should be withdrawn at once.** A connector that was underpaid says `price_too_low`. The refund then came before the ledgers had answered, so the cheat before it was not found, and got the next attempt too.
  The wallet now withdraws at once only for a reason that is the connector's own, such as `no_liquidity`.
- **That a connector's `Room` need follow only its money.** After its operator tightened its limits, wallets went on expecting a yes for up to a second. It now tells them at once.

## Left as it is

The default deadline is 30 s, and connectors lock early only within 20 s. So an order with no deadline of its own goes hop by hop.
A wallet that crashes after its `Lock`s, and whose `Prepare` is lost, cannot withdraw that attempt. Those escrows come back at the deadline, at the cost of its allowance.

## When every hop may lock at once

A first attempt may lock every hop at once only if a later process can tell whether an earlier one may have had the order. Otherwise the sender's hop goes first. Numbers marked † are our wallet's policy.

| The order has | It may lock at once if | An earlier process may have locked it if |
|---|---|---|
| a key with a time | that time is no further ahead than the ledger's `skew` | that time is no later than this process's start plus three times `skew` |
| any other key, and a deadline of its own | the deadline is within 20 s† | the deadline is no later than 20 s after that moment |

An order that an earlier process may have locked does not lock at once. Nor does one whose escrow might commit after its deadline, or whose sender's `Lock`s or proposals have come to nothing in the last half minute†.
No process locks at once while its ledger has no history, so one that starts on such a ledger has no earlier one to allow for.

Two processes of a wallet can be alive together, if one was paused and taken for dead. So a process counts its start from when it has its term. It locks at once only if the ledger has confirmed that term since their link was last made.
