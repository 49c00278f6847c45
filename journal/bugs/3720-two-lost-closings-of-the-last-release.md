# 3720. After a restore loses two of the last release's closings, a pooled account's holder is paid the returns of the one before

- State: fixed
- Class: A
- Takes: two closings of one pooled account by f2ee2c13, an upgrade, and a restore that loses both
- Found by: an independent trial
- Tests: `TestTwoLostClosingsThatTheCoreDoesNotKnowAreTwoHolders`

**How it showed.** The provider repeated both with `--lost`, and the second was answered `unchanged`. The last holder was then shown the payment of the holder before, and was paid its return. Its own was refused. No release had this fault.

**Cause.** Those closings left no [number with the core](../named-holders.md). The first repeat counted one holder, and then told the core that number, so the second took a guess for the last word.

**The fix.** A lost closing tells the core nothing, and a second one changes nothing only if the core or a key has named the present holder. Otherwise it counts.

**Cost.** If one such closing is repeated twice, its holder's payments from the lost window are refused as `holder_in_doubt`, as they were in f2ee2c13 (bug 3105). The two histories differ only if the last holder has paid somebody, and a refusal is the lesser harm. That is [bug 6070](6070-a-closing-that-is-repeated-twice.md).
The test's core drops the wallet's marks. It does not run the old program.
