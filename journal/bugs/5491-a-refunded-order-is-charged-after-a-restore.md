# 5491. An order that was told `refunded` is charged after a restore

- State: open
- Class: B
- Takes: an outage of the sender's ledger beyond a universal hop's expiry, and then a restore that loses the refund
- Found by: an independent trial (G49, K37)
- Tests: `TestARefundedOrderIsNotChargedAfterARestore`

**How it shows.** A universal payment reaches its receiver while the sender's ledger is down. The ledger comes back and refunds the sender, who is told so. It is later restored from before that refund. With no waiver and no repeat, the sender is charged, and its key says `paid`.

**Cause.** The origin puts back any first hop whose later hops stand. [Those ledgers cannot tell](../dating-an-acceptance.md#what-no-rule-can-tell-apart) a connector that claimed from one that came too late.

**What would fix it.** The refund needs a witness outside the ledger. The wallet could keep its universal refunds on its disk, as it keeps signatures, and send such a hop as unconfirmed, so that the operator decides. That fails if the wallet's disk is lost too. A whole fix syncs the refund with outside witnesses before it is told, as for [2412](2412-a-ledger-that-went-back-serves-on.md). Neither has been built.

**Why the checks miss it.** The guide lists the case, and says that a restore may forget an order that ended unpaid in the lost window. So no check holds such an order to its answer.
