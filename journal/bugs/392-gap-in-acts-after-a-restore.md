# 392. A restore leaves a gap in a grant's acts, so that an old disk of the wallet brings a revoked token back

- State: fixed
- Class: C
- Takes: an operator's act
- Found by: a tester of the clients
- Tests: `TestARestoreRevivesNothing`

**How it showed.** The sender's ledger was restored, a grant was revoked, and then the wallet's disk went back to an older copy. The revoked token spent money. Grants that could spend were also missing from their holder's list.

**Cause.** A grant's acts, and an account's roll of grants, are numbered on the ledger and read up to the first that is missing. After a restore the wallet's store knew of more than the ledger had, and wrote on beyond the gap. A revocation that the restore lost was never written again.

**The fix.** After a start, the wallet checks that the ledger has the last act and the last place that its store knows of, before it writes another, and for every grant in the background (`openpayments/mend.go`).
It fills each lost act with the grant's present token or its revocation, and enrols again the grants that the roll has lost.

**What it costs.** At each start, one more read for each grant with consent, revoked ones included, and for each roll. A lost payment is not written again, so an older disk does not count it against the grant's limit; the restore has given that money back to the account.

**The tests.** Both failed without the fix, and pass with it. They run whole nodes in one process.

**What is left.** See [bug 511](511-limit-after-restore-and-old-disk.md).

**Since then.** The mechanism of this fix has been replaced, and its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
