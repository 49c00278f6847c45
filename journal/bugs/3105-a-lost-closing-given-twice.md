# 3105. A pooled holder loses its own payments if `close --lost` is given twice

- State: fixed
- Class: B
- Takes: a restore that loses one closing of a pooled account, and a retry or a correction of its repeat
- Found by: an independent trial
- Tests: `TestALostClosingThatIsRepeatedTwiceCountsOneHolder`, `TestTwoLostClosingsGiveTheLastHolderItsOwnPaymentsAlone`, `TestALostClosingIsRepeatedByTheGuide`

**How it shows.** Both calls say "Closed 1 account". The new holder's paid order then gets `already_debited`, and its return is refunded with "there is no such account".
That was so in 2 runs of 2 on real processes, and not with one call.

**Promise broken.** Every call is safe to repeat.

**Cause.** It remains of [2778](2778-a-repeated-pooled-closing-counts-twice.md), whose page names this cost only for two lost holders. `BeginPooled` counts another holder for each later closing, and nothing can undo that.

**The fix.** [Holders are named](../named-holders.md). An account is closed at most once for a key. With no key, `--lost` takes the last number that the bank's core remembers, so a second call changes nothing, and says so.
