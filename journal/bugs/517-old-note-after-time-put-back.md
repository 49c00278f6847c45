# 517. An old disk of the wallet can undo a customer's choice about `auto-accept`, after a restore that also put the ledger's time back

- State: open
- Class: B
- Takes: an operator's act
- Found by: a review of the known gaps
- Tests: `TestAnOldNoteDoesNotOverruleAChoiceMadeAfterTheTimeWasPutBack`

**How it shows.** A customer's third choice turns automatic acceptance on, while the ledger's time is an hour ahead. A restore loses the choices, and the time is put back. The customer turns it off. The wallet starts with its old `chosen.json`, and turns it on again.

**Promise broken.** Nobody is paid without accepting, or having chosen automatic acceptance.

**Cause.** The note outranks the ledger if both its number and its time are later ([bug 482](482-choice-after-two-restores.md)). Here both have gone back on the ledger.

**A way to fix it.** No fix has been tried. A choice on the ledger could carry the note's number, which only rises. That changes its format.
