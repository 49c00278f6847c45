# 2779. A pooled receiver can be credited twice, if the sender's wallet has lost everything after more than 16 keys

- State: fixed
- Class: A
- Takes: more than 16 keys in a wallet's life, the loss of its key file, a restore of its ledger with `--from-nothing`, and one of the receiver's
- Found by: a review
- Tests: `TestAnOrderKeepsItsTagThoughTheDirectoryHasForgottenTheFirstKey`

**How it showed.** This remained of [bug 2772](2772-a-new-secret-changes-the-tags.md). The repeat of a lost order had another tag, so its receiver's bank would take it for a new one. The test showed the change of tag; the second credit was not run.

**Cause.** The tags' secret comes from the wallet's first key. A replacement derives it from the firm's identity and that key's public half, and an entry listed only the last 16 keys.

**The fix.** When a wallet's entry drops its first grant, it gains the note `first KEY` among its features, and `keygen --replace` reads that. To keep the grant itself would have changed the rules for thefts and forks, which count on the oldest grants going first. The note grants nothing.
A wallet whose entry lost its first keys under an earlier release goes by the oldest that is left, if it holds that key.

**Cost.** One feature in the entry of a wallet that has had over 16 keys. Earlier releases ignore it.
