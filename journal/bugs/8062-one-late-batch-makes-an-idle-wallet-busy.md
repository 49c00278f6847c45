# 8062. One batch of orders that are past their deadlines makes an idle wallet answer `busy`

- State: open
- Class: E
- Family: overload
- Takes: a batch with the expired orders, or late repeats, of over 256 senders
- Found by: an independent trial
- Tests: `TestOneBatchOfExpiredOrdersKeepsNoTimelyOneOutOfAnIdleWallet`

**How it shows.** An idle wallet was given one batch in which 300 senders repeated paid orders after their deadlines, and 44 got `busy`. In another, 20 new orders with 1.9 s left came behind 300 expired ones. All 20 got `busy`, though such orders are paid when they come alone. These are single runs.
The refused keys stayed free, and the balances were exact. No release has this. The test has the second case, and none of its 20 is taken.

**Cause.** `noRoomIfLate` takes 256 senders with late orders for a sign that the wallet is behind. But an order counts as late from the moment that it is read, before the ledger could have been asked about it. So one batch is enough, and the repeat of a paid order counts too.

**The fix to try.** Count only the late orders that have outlasted a round trip to the ledger. A backlog would then get one more batch in. We have not tried it.
