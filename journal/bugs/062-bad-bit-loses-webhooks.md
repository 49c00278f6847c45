# 62. One bad bit in webhooks.json makes a wallet silently skip the webhooks of later payments

- State: open
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestOneBadBitLosesNoWebhook`, `TestWebhooksOutliveAFlippedBitOfTheirCursor`

**Seen at ccfae1d** (real processes): "with the file {"format":1,"cursor":64}, the endpoint was never told of the payments [1 ... 20]"; each test failed 1 of 1 run, 13 s and 18 s; the controls pass.

**How it shows.** One bit of the saved cursor flips while the wallet is down, so that 24 becomes 64. After the restart no outcome is posted until the ledger has passed that cursor, and those between never are. Nothing is logged.

**Promise broken.** guides/application.md: outcomes are sent again "For ever". Promise 8 covers a disk that is "old, empty or corrupt".

**Cause.** `hooks.load` (`api/webhooks.go`) believes any file that parses as JSON. It has no checksum, and `postOutcomes` never compares the cursor with the ledger's.

**A way to fix it.** Save a checksum, as `config.Remember` does for the directory, and treat a bad file as lost. That repeats old webhooks, which is allowed. Not tried. The customers' auto-accept choices and `penalties.json` are read in the same function, `newServer`; check those too.
