# 2779. A pooled receiver can be credited twice, if the sender's wallet has lost everything after more than 16 keys

- State: open
- Class: A
- Takes: more than 16 keys in a wallet's life, the loss of its key file, a restore of its ledger with `--from-nothing`, and one of the receiver's
- Found by: a review
- Tests: `TestAnOrderKeepsItsTagThoughTheDirectoryHasForgottenTheFirstKey`

**How it shows.** This is what remains of [bug 2772](2772-a-new-secret-changes-the-tags.md). The repeat of a lost order has another tag, so its receiver's bank takes it for a new one. The test shows the change of tag; the second credit has not been run.

**Cause.** The tags' secret comes from the wallet's first key. A replacement derives it from the firm's identity and that key's public half, and an entry lists only the last 16 keys.

**A fix to try.** Have an entry keep its first signing grant for good. The rules that join a directory's branches count on the oldest grants going first, so they must change with it. That has not been built.
