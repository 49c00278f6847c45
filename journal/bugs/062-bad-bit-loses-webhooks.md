# 62. One bad bit in webhooks.json makes a wallet silently skip the webhooks of later payments

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAnUpgradeRepeatsNoWebhookAndLosesNone`, `TestWebhooksOutliveAFlippedBitOfTheirCursor`

**Seen at ccfae1d** (real processes): "with the file {"format":1,"cursor":64}, the endpoint was never told of the payments [1 ... 20]"; each test failed 1 of 1 run, 13 s and 18 s; the controls pass.

**How it showed.** One bit of the saved cursor flips while the wallet is down, so that 24 becomes 64. After the restart no outcome is posted until the ledger has passed that cursor, and those between never are. Nothing is logged.

**Promise broken.** guides/application.md: outcomes are sent again "For ever". Promise 8 covers a disk that is "old, empty or corrupt".

**Cause.** `hooks.load` (`api/webhooks.go`) believes any file that parses as JSON. It has no checksum, and `postOutcomes` never compares the cursor with the ledger's.

**The fix.** The file has a checksum. One that fails it counts as lost, and the wallet logs that and posts every outcome again from the beginning. A repeat has the same ID, unless its letter no longer opens: then it comes as a transfer, under another ([bug 52](052-history-rewritten.md)).
A cursor that a restored ledger has given out again is bug 276.
Customers' choices are no longer written to a file (bug 56). `penalties.json` still has no checksum: it only steers the choice of connectors.

**What it costs.** `webhooks.json` has format 2. At first a file of format 1 counted as lost too, which was bug 278.

**The tests.** Both failed without the fix, as above. With it the first passed 5 runs of 5, and the second, on real processes, 1 of 1.
