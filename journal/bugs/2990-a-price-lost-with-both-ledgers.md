# 2990. A lost payout is not made again if its connector has lost its disk and both its ledgers, and has raised the price

- State: open
- Class: A
- Takes: a restore of both a connector's ledgers, the loss of its disk, and a rise of that price or the removal of its pair
- Found by: a review
- Tests: `TestAConnectorPaysAgainThoughItsDiskAndBothItsLedgersLoseThePrice`, `TestAPayoutIsListedAndPaidOnceIfEveryCopyOfItsPriceIsLost`

**How it shows.** As [2789](2789-payout-at-a-forgotten-price.md) did: the payout is listed as `blocked`, and the suspense account pays the rise when the operator settles it.
The same follows if the connector's machine is destroyed in the moment before a price's first trace commits. Its operator can avoid it, by listing the old price before the restored ledgers start.

**What to do.** Settle the break, as [the guide](../../docs/guides/reconciling.md#settle-the-breaks) says. The receiver is then paid once.

**Why it is hard to fix.** Three stores held the price, and all are destroyed: the connector's disk, and a majority of the disks of each of two ledgers. The brief counts as saved only what a majority holds.
 The trace that fixes 2789 is on the incoming ledger, which has lost it too. Nothing that the connector wrote since the backups is left.
So it sees the same as if it had never listed that price, and a sender had paid too little and been refused. To pay would then be an honest connector's loss.

**More copies** would make the loss take one more failure. Only another firm could keep the connector's word. The origin would have to put a sealed price for each hop in the payment's stub, of which every hop keeps a copy, and which is limited to 900 bytes.

## What is left to do

**What to try.** Put each hop's sealed price in the stub, so that any hop that survives has it.

**The tests.** In the marked test the payout is a `blocked` break, in both modes. The unmarked tests pass, and keep the harm from growing.
