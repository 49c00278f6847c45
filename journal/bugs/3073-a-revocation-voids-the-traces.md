# 3073. A lost payout is not made again if its connector has revoked its key, lost its disk and raised the price

- State: open
- Class: A
- Takes: a restore of one ledger, and a connector that has revoked its key, lost its disk and raised that price
- Found by: an independent trial
- Tests: `TestAConnectorPaysAgainAtAPriceThatItTracedWhileAThiefHadItsKey`, `TestAPayoutIsListedAndPaidOnceIfAThiefMayHaveTracedItsPrice`

**How it shows.** As [2789](2789-payout-at-a-forgotten-price.md) did: the payouts are `blocked` until the operator settles them, if their price was traced after the time that is given for the theft.
That showed in 2 runs of 2, and neither after an ordinary change of key, nor with the disk kept.

**What to do.** Settle the break, as [the guide](../../docs/guides/reconciling.md#settle-the-breaks) says. The receiver is then paid once.

**Cause.** `openTrace`, in `prices/trace.go`, takes no price from a trace that the ledger took while a thief may have had the key.

**What is fixed.** It used to refuse those from before the theft too. It now goes by the ledger's date on the slot: `TestAConnectorPaysAgainAtAPriceThatItTracedWithARevokedKey`.

**Why it is hard to fix.** The connector's own copy of the price is destroyed, and so is the payout, with a majority of its ledger's disks. A thief with the key can write the same slots with the same seal, at any price, and then pay that price. With its disk gone, the connector has nothing that the thief had not, so it cannot tell its own trace from his. To pay would be an honest connector's loss.
It would take a second secret that outlives the disk and is not stolen with the key.

## What is left to do

**What to try.** Seal prices with a second key, which is kept apart from the node's own.

**The tests.** In the marked test the payout is a `blocked` break. The unmarked tests pass, and keep the harm from growing.
