# 2990. A lost payout is not made again if its connector has lost its disk and both its ledgers, and has raised the price

- State: fixed
- Class: A
- Takes: a restore of both a connector's ledgers, the loss of its disk, and a rise of that price or the removal of its pair
- Found by: a review
- Tests: `TestAConnectorPaysAgainThoughItsDiskAndBothItsLedgersLoseThePrice`, `TestTheFirstConnectorPaysAgainThoughItsDiskAndBothItsLedgersLoseThePrice`, `TestAPayoutIsListedAndPaidOnceIfItsOriginShowsNoPriceOfItsConnectors`, `TestTheTagOfAPriceFromBeforeTheLostWindowBuysNothing`

**How it showed.** As [2789](2789-payout-at-a-forgotten-price.md) did: the payout is listed as `blocked`, and the suspense account pays the rise when the operator settles it.
The same follows if the connector's machine is destroyed in the moment before a price's first trace commits. Its operator can avoid it, by listing the old price before the restored ledgers start.

**Cause.** Three stores held the price, and all were destroyed: the connector's disk, and a majority of the disks of each of its ledgers. It then saw the same as if a sender had paid too little and been refused.

**The fix.** A connector gives its wallets a six-byte tag of each price, which only it can make, and which is for one period of ten minutes. The origin puts the price and its tag in the stub. After a restore the connector takes the stub back, and is given its own.
It goes by a tag only if its own lists do not reach back to the payment, the incoming ledger has lost that time, and the tag's period meets the lost window. So any hop that survives has the price, and no other restore is affected.

Only a route with two connectors or more has tags. With one, no hop outlasts both of its ledgers, and nothing is paid again.

| Option | Verdict |
|---|---|
| A tagged price in the stub, on longer routes | Chosen. It survives exactly when the payment does. |
| The same in the connector's letter too | It would save a question to the origin, and cost more bytes. |
| A copy of each trace on the origin's ledger or disk | No bytes for a payment, but the origin's ledger may be one of the two. |
| Signed listings, which wallets have already | A listing does not say when it ended, so one of last year would buy as well. |

**Cost.** A stub and a first hop's note grow by 9 bytes for each connector at a rate of one to one, and by a few more at other rates. In `lab/cost`'s workload that is 5% more bytes sent: the ledgers' rose from 12,309 to 12,931 for an atomic payment, and from 12,082 to 12,653 for a universal one. The wallets make 3 more allocations. Routes with one connector pay nothing. In a network of three ledgers or more, a connector sends its watchers one more message with each listing, and one every ten minutes.
In this one case, a cheat can buy at a price that was raised up to ten minutes before the backup. It could already buy at any price of the lost window.

**What is left.** The payout is still listed, and paid once when it is settled, if its origin is down or withholds the tag, if its order leaves no room in the stub, or if the tag's key has been revoked ([3073](3073-a-revocation-voids-the-traces.md)).

**Tests that changed.** `TestAPayoutIsListedAndPaidOnceIfEveryCopyOfItsPriceIsLost` pinned the break. Its successor makes the same checks with an origin that gives no tag, or a false one.

**Why it was missed.** It was known. The simulator's drawn runs do not change a price as they empty a disk, and nor do lab/life and lab/check.
