# 5491. An order that was told `refunded` is charged after a restore

- State: fixed
- Class: B
- Takes: an outage of the sender's ledger beyond a universal hop's expiry, and then a restore that loses the refund
- Found by: an independent trial (G49, K37)
- Tests: `TestARefundedOrderIsNotChargedAfterARestore`, `TestALateSignatureChargesNobodyButOnTheOperatorsWord`

**How it shows.** A universal payment reaches its receiver while the sender's ledger is down. The ledger comes back and refunds the sender, who is told so. It is later restored from before that refund. With no waiver and no repeat, the sender is charged, and its key says `paid`.

**Cause.** The origin puts back any first hop whose later hops stand. [Those ledgers cannot tell](../dating-an-acceptance.md#what-no-rule-can-tell-apart) a connector that claimed from one that came too late.

**The fix.** The wallet keeps, in memory and in the file `refunds-told`, each universal order that ended as refunded although its receiver may have been paid. It puts no such payment back, whatever proof comes. The order ends as `refunded` again, unless [the backup lacks it](7990-a-refunded-order-never-ends-again.md), and the connector lists what it lacks as `unpaid`, for the operator to settle or dismiss.

**Not chosen.** We tried to list the hop as in doubt instead. The connector's own break replaced that, and the key was then free for a repeat.

**Cost.** Each such refund costs the wallet one sync. If the backup lacks the order, the ledger stays shut until its operator has dealt with the connector's break, since it cannot tell that the wallet holds the key.

**What remains** is [7991](7991-a-final-answer-is-lost-with-the-wallets-disk.md). If the wallet's disk is lost with the ledger, or its standby has taken over, no copy of the answer is left, and the sender is charged as before for a payment that was made. The file has the latest 65,536 at least, and is synced just after the answer.

**Why the checks missed it.** The guide listed the case, and says that a restore may forget an order that ended unpaid in the lost window. So no check holds such an order to its answer.
