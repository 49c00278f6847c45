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

## Why a second key does not end it

The [tags in a stub](2990-a-price-lost-with-both-ledgers.md) were built, and do not help. Whatever seals a price as it is listed or fed must be on the running machine, and a revocation says that the machine's secrets may be a thief's.

Take two histories that agree until the theft. In one the connector pays out at a low price. In the other the thief, who has a copy of all that the connector had, writes the same trace, tag and incoming escrow, while the connector's price is high and it pays nothing. The payout's ledger and the connector's disk are then lost, so every honest node that the connector trusts is the same in both. To pay is right in the first. In the second it takes money that came after the revocation, without limit.

Only two kinds of evidence can tell them apart:

- **The operator's own record of its prices.** That works today: list the old price again before the restored ledger starts. A key that is kept off the machine is the same word given beforehand, and no feed could use it.
- **The lost ledger's signature that the payout executed,** kept by another firm. Universal last hops have one, in a wallet's memory. To have it for every hop in both modes takes a signature and a path of some hundred bytes for each, saved at another firm before the payment is confirmed. That is another replica in all but name, and it has not been built.

The loss is never silent, since the payout is a `blocked` break, and it is paid once when that is settled.

**The tests.** In the marked test the payout is a `blocked` break. The unmarked tests pass, and keep the harm from growing.
