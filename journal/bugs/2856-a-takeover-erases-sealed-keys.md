# 2856. A standby that takes over erases the only copy of a wallet's lost key

- State: fixed
- Class: A
- Takes: a wallet's `keygen --replace`, and then a takeover
- Found by: a review
- Tests: `TestAStandbyThatTakesOverErasesNoKeepsake`

**Cause.** A standby's copy of the rows was taken over without its decoded keyring. So the node found no sealed keys, and wrote a keyring with only its own.

**The fix.** Since [2855](2855-the-last-release-erases-sealed-keys.md) they are in a row, which is read in one place after a warm start or a cold one.
