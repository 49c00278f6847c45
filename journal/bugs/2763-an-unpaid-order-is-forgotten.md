# 2763. An order that ended unpaid in a restore's lost window, and left no hop on another ledger, can end otherwise when it is repeated

- State: open
- Class: B
- Takes: the loss of a majority of a ledger's disks, a restore, and a repeat of an order that has had its final answer
- Found by: a review
- Tests: `TestARefusalIsFinalThoughARestoreLosesIt`, `TestARefusalThatARestoreLosesIsInItsNamedWindowAndItsRepeatsPayOnce`, `TestARefundedOrderWithASurvivingHopIsNotPaidAfterARestore`, `TestARefundedAttemptDoesNotEndAnOrderThatALaterOnePaid`

**How it shows.** This is what remains of [bug 2409](2409-refunded-turns-into-refused.md). The repeat is a new order, so it may be paid, once. One that was `refused` may be told `refunded`, and the reverse if neither its key nor a past deadline dates it before the restore.

**What is fixed.** A refunded order was forgotten too if a hop of it survived on another ledger, since connectors brought back only the stubs of hops that stand. They now bring back those of refunded hops, before the ledger opens. The wallet ends such an order again, as `refunded` with `lost_in_restore`, and its repeat is not paid.
The `Void` for that waits until the ledger opens, since a later attempt may yet be proven to have paid. A row keeps the order meanwhile. To void the slot at once would have been simpler, and could have told a customer `refunded` and then `paid`.

## Why it is hard to fix

What is left is an order of which only the restored ledger had a record. It was refused, or was refunded before any connector had paid out, or all its other hops are lost too. The brief counts as saved what a majority of a ledger's replicas has committed, and the case needs that majority destroyed.

Take two histories, in which a client did and did not send the order in the lost window. The wallet loses its disk too, which promise 7 allows. After the restore every node's durable state is the same in both. The order then comes, and must not be paid in the first history. So it is not paid in the second, and the same holds for every order whose key has no time, for good. With no record elsewhere, a system that pays new orders must therefore pay some such repeats.

- An answer of "in doubt" does not help. Nothing ever ends that doubt, so it too would refuse every key with no time for good, as those of payrolls are.
- For a key with a time from before the restore, the wallet could refuse both. That would also refuse the repeats of lost payments within one ledger, which is how those are made again. It would change a final `paid` in place of a final `refused`.
- A wallet that noted each refusal on its own disk would narrow the case, and not end it. To save each on another firm's ledger is a second replication, and would tie every answer to that firm.
- The order cannot be listed, since no record of it survives.

**What the user sees.** The repeat of an order that had failed may be paid. It is paid at most once, for no more than its `max_cost`, and only if its deadline has not passed. `relay ledger restore` and `relay ledger breaks` name the lost window. The restore halts the wallet and ends every customer's token, so no repeat arrives before the provider has acted. An order with a pooled end is not paid, [since the bank's core remembers it](2933-an-unpaid-pooled-repeat-is-told-key-reused.md).

**What to do.** Give customers the lost window with their new tokens. They should not repeat an order that they were told had failed in that time.

## What is left to do

**What to try.** The argument assumes that only the ledger records a refusal. A witness for each refusal is one more copy, and [only moves the boundary](6010-a-restore-loses-what-only-its-ledger-had.md#why-no-fix-ends-it). The rule that ended [6050](6050-unknown-keys-lets-a-key-pay-again.md) does not reach it: that doubt ends because the receiver has a record, and a refused order has no receiver who heard of it. A smaller step, which has not been built, is to refuse keys whose time is in the lost window.

**The tests.** In the marked test an order is told `refused`, and then `paid`. The unmarked tests pass, and keep the harm from growing.

## A review

The argument holds for a key with no time whose wallet has lost its disk too. It does not hold for the rest, and no attempt has been built, so this is not given up. **What is left to try:**

- Answer `unavailable`, for good, to a key whose time is in the lost window. That changes no final answer, and costs only that a lost payment within one ledger needs a new key.
- Have the wallet sync each refusal to its own disk before it answers, as it [now keeps some refunds](5491-a-refunded-order-is-charged-after-a-restore.md). That disk outlasts most losses of a ledger.
