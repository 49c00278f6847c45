# 794. An order that was taken within an hour after one skip, and is repeated after a restore, pays its receiver twice

- State: open
- Class: A
- Takes: an operator's act, twice within an hour
- Found by: a tester of the fix of bug 791
- Tests: `TestARepeatFindsALostPaymentThatWasMadeSoonAfterAnEarlierSkip`

**How it shows.** The sender's ledger skips its cursors, as after a vouch or a restore. Within the hour, orders with deadlines of their own are paid. That ledger alone is then restored, and the orders are repeated.
Each sender is charged once and each receiver is paid twice, at the connector's cost: 12 of 12, in 3 runs of 3 on real processes. Before the fix of [bug 791](791-repeat-settled-by-a-lost-verdict.md), none was.
A repeat with no deadline of its own has always done the same, as the guide says.

**Promise broken.** The ledger's guide: such a repeat "pays the receiver once".

**Cause.** After the first skip the wallet cannot tell a new order from a repeat. It finds nothing at the receiver's ledger, and takes a nonce that is made from the time. The repeat asks only about the original terms.

**Why that fix was kept.** Bug 791 told a sender `paid` while its receiver got nothing, and took only one restore of each ledger.

**A way to fix it.** Make the new nonce from the skip and not from the time, and ask about the terms of each recent skip in turn. That would miss a skip which the restore has itself lost. It has not been tried.
