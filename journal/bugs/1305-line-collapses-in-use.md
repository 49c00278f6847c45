# 1305. A connector loses a claim if its line collapses while it is in heavy use

- State: fixed
- Class: A
- Takes: a line that falls from full speed to 200 kbit/s or less under load, within a gap of a universal payment's deadline
- Found by: a tester of claims on a line
- Tests: `TestAClaimCrossesALineThatCollapsesInHeavyUse`, `TestAClaimCrossesALineThatSlowsInHeavyUse`, `TestALineThatFallsBelowTheStatedSlowestCostsOnlyWhatWasAtStake`, `TestANarrowLineCarriesAClaimAfterItCollapsesInHeavyUse`, `TestLinesAreNarrowOnlyWhileUniversalMoneyIsAtStake`

**The fix.** While universal money is at stake, a connector's line holds only what `slowest_line_kbit` could carry in time, and that is 56 by default. The first two tests are unchanged, and pass: the router held 10 to 14 KB.
A loss can still happen if the line falls lower than that, or if it falls while more payments are under way than so slow a line could claim. That is beyond the published bounds, as in [bug 862](862-starved-connector-loses.md), and the same cap limits it. [The journal](../slowest-line.md) has the argument.

The rest of this page is from before the fix.

**How it shows.** A connector carries 500 payments a second, and its line falls to 56 kbit/s. A receiver accepts 1.5 s later. The router then held 65 KB from the connector, which is 9 s, and the claim was lost.
After a fall to 200 kbit/s it was paid in 2.1 s, and in a second run in 5.9 s. In a third, on eight quiet cores, the router held 249 KB and the claim was lost. These are real processes and real TCP.

**Promise broken.** None that is published: a message then takes far longer than `message_ms`, which P60 excepts. It is listed because it loses money.

**Cause.** The window that the fast line had proven was in the router before anything could show that it was slow. No connection can overtake those bytes.

**What limits it.** Only [the cap on universal money](../universal-exposure.md). Payments that were taken on while the line was fast, and are all accepted after it has slowed, are at risk in the same way.
