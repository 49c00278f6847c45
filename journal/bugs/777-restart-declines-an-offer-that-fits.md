# 777. After a wallet's restart, accepting one offer to a bill can decline another that would still fit

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: a tester of the fixes
- Tests: `TestAfterARestartTheHolderStillChoosesAmongOffersThatFit`

**How it showed.** A bill of 100 had offers of 60, 60 and 40, and its holder had chosen to be asked. The wallet restarted. The holder accepted the 40, and then one of the 60s. In 4 of 8 tries the wallet had already declined that one, and the bill got only 40. No money is lost: a declined offer is refunded.

**Cause.** This came with the fix of [bug 772](772-bill-overpaid-on-an-old-disk.md). Any offer from before a start may have been signed for, so `contest` declines as many as it must for the new one to fit even if all the rest are paid. It picks them by their IDs, and cannot know which the holder will want.

**Why it is open.** No fix has been tried. Here the two 60s cannot both have been accepted, so neither need be declined. A fix could ask whether any set of rivals that fits the bill leaves too little room, but it must be sure that earlier processes never signed for more than fits. The fix of 772 stays, since an overpaid bill is worse.

**The test.** It accepts the small offer, and then the large one whose ID is last. That gets `not_found`.

**The fix.** An offer's room in its bill is committed on the ledger before the wallet signs. A new process therefore knows just which offers may have been signed for, and declines no other. See [Open Payments on rows](../open-payments-on-rows.md).
