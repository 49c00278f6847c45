# 2554. A replica that took a copy without its history before an upgrade is not found, so a key pays again

- State: open
- Class: A
- Takes: one failed read as a snapshot was lent, under an earlier release
- Found by: a review
- Tests: `TestAKeyDoesNotPayAgainOnABadCopyFromBeforeAnUpgrade`

**How it shows.** It is what remains of bug 2316. The book loads from such a copy, and a repeat of an old key makes a second payment. The test spoils a copy of the earlier format by hand. It was not shown on separate processes.

**Cause.** The check needs the row `basis`, which checkpoints before format 4.2 lack. The first one after the upgrade records whatever the store has.

**A way to fix it,** not tried. Before a ledger switches to 4.2, its replicas could compare the digests of their histories at one cursor.
