# 2180. A statement that is being read while its ledger is restored mixes two histories, and passes for whole

- State: fixed
- Class: B
- Takes: a restore, while a caller waits for a statement
- Found by: a tester of what is stored
- Tests: `TestAStatementDoesNotGoOnAcrossARestore`

**How it showed.** A ledger stopped before it had answered for a statement's second page, and was restored from an earlier backup. The statement then ended without an error. It had 200 of the old history's 210 lines, and the new history had none.
A payment that was put back could likewise have been listed twice.

**Cause.** A page waits for its ledger as long as its caller does. Exports and streams end at a new era, but statements did not look.

**The fix.** A statement notes the era in which it begins, and breaks its connection at a page from another.
