# 555. After a restore, a grant on an account that the backup lacks stops the mending of all later grants

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestARestoreRevivesNothing`

**How it showed.** An account is opened after the backup, and allows a grant. After the restore the wallet logs `unknown_account` every second, and writes nothing again for the accounts that sort after it. With an old disk, a revoked token of one of those pays. The last release did the same.

**Promise broken.** Even after an old disk, no limit is exceeded and no revoked token works.

**Cause.** The pass over all grants stopped at its first error, and began again.

**The fix.** It passes over such an account, and looks every 10 s whether it has been opened again, to mend its grants then (`openpayments/recall.go`). A pending payment from such an account no longer holds up the start either.

**What it costs.** One read every 10 s for each such account.

**The tests.** The test fails without the fix, and passes with it. It does not open the account again, and has no pending payment. The case that first showed the bug was rerun once on real processes, and came out right.

**Since then.** The mechanism of this fix has been replaced, and its test went with it. The list above has [what covers the bug now](../replaced-tests.md).
