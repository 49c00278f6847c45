# 2303. The token of an account's last holder works again, and spends the new holder's money

- State: fixed
- Class: A
- Takes: a restore by the guide
- Found by: an independent trial
- Tests: `TestNoRestoreBringsBackAnAccountsOwnToken`

**How it showed.** This is finding F3. An account changed hands after the backup. After the restore its last holder's token worked again, and spent the new holder's money.

**Cause.** An account's own token is derived from a row that changes at a revocation or a reopening, and the restore took that row back.

**The fix.** The token is derived from the era of the latest restore as well, so each restore ends them all. No stored counter would do, since the restore loses that too. The guide now lists closings and reopenings among what to repeat.
We did not let a confirmation bring the old tokens back, since one forgotten revocation would then be this bug again.

**Cost.** Customers need new tokens after a restore. The upgrade itself ends tokens only where it also asks for a confirmation (bug 2328).
