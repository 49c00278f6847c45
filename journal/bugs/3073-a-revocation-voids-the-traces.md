# 3073. A lost payout is not made again if its connector has revoked its key, lost its disk and raised the price

- State: open
- Class: A
- Takes: a restore of one ledger, and a connector that has revoked its key, lost its disk and raised that price
- Found by: an independent trial
- Tests: `TestAConnectorPaysAgainAtAPriceThatItTracedWithARevokedKey`

**How it shows.** As [2789](2789-payout-at-a-forgotten-price.md) did: the payouts are `blocked` until the operator settles them, even those from before the time that is given for the theft.
That showed in 2 runs of 2, and neither after an ordinary change of key, nor with the disk kept.

**Promise broken.** 11.

**Cause.** `openTrace`, in `prices/trace.go`, opens nothing with a revoked key, since a thief could have traced any price. It does not ask when the ledger took the trace.
