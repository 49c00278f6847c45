# 3045. A pooled holder loses its own payments if a restore loses the closing of an idle holder

- State: fixed
- Class: B
- Takes: a restore that loses one closing of a pooled account, which had no payment since the closing before
- Found by: an independent trial
- Tests: `TestALostClosingOfAnIdleHolderLeavesTheNextItsPayments`, `TestTwoLostClosingsGiveTheLastHolderItsOwnPaymentsAlone`

**How it shows.** The next holder pays, and reconciling puts that back. The provider repeats the one lost closing, as the guide says. A repeat of the order then gets `already_debited`, and its return is refunded with "there is no such account".
That was so in 2 runs of 2 on real processes. Both are `paid` if the earlier holder had made a payment, and under 14199181.

**Cause.** The fix of [2778](2778-a-repeated-pooled-closing-counts-twice.md). `vacant` counts no holder for that closing before the restore, and one for its repeat. That page names this cost only for two lost holders.

**The fix.** [Holders are named](../named-holders.md), so nothing depends on whether the last one was idle. A closing's key names the next holder. With no key, the bank's core remembers the number.
