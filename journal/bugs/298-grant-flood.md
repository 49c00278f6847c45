# 298. Grants that nobody allowed put another customer's lists out of service after each restart

- State: fixed
- Class: E
- Takes: a hostile customer
- Found by: a tester of the fix of bug 60
- Tests: `TestNoAnswerChangesWhenADiskIsDeletedOrGoesBack`

**How it showed.** A customer asked for 20,000 grants on another's account. After a restart, that account's list of outgoing payments got 504 for about 12 s, and its list of grants took as long.

**Cause.** An old disk cannot tell whether a grant that it has as asked for was later allowed, so since the fixes of bugs 59 and 60 each cost a read of the ledger.

**The fix.** Before a grant's first act, its ID is inscribed on a numbered roll for its account (`roll.go`). Only a holder's consent leads there. After a start the wallet reads on in the roll from where its disk had got to, and skips all other grants that are only asked for or rejected.

**What it costs.** One more inscription for each grant with consent, and an entry `roll/ACCOUNT` in the store. After a lost disk, an account's first new grant reads through its whole roll (not measured). A list still scans the strangers' grants on the local disk. Grants from an earlier release are on no roll, but an upgrade ends them (bug 294).

**The tests.** Without the fix, 1,000 such grants cost a list 1,000 reads. With it, one. The tests of bugs 59 and 60 still pass. In a rerun with real processes, both lists were answered at the first try, in 0.9 and 1.3 s.

**Since then.** The mechanism of this fix has been replaced, and its test went with it. The list above has [what covers the bug now](../replaced-tests.md).
