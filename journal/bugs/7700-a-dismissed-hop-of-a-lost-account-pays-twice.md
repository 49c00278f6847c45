# 7700. A lost payment's key pays again if its account was lost too, and its break is dismissed

- State: fixed
- Class: A
- Takes: a restore that loses an account's opening, and an operator who dismisses its break before the account is opened again
- Found by: an independent trial
- Tests: `TestADismissedHopOfALostAccountKeepsItsKeyFromPaying`

**How it showed.** An account is opened after the backup, and pays 7,000 to another ledger. After the restore its hop is `blocked`, since the account must be opened again, and `settle` refuses it. The operator dismisses it.
The account is opened and given its money again. The order is then `not_found`, and its repeat pays the receiver again, against promises 7 and 11. If the account is in the backup and lacks only the money, the same steps give `unavailable`.

**Cause.** The fix of [7113](7113-a-frozen-payers-lost-payment-pays-twice.md) kept a dismissed hop's key only for some causes, and `keepsKey` left out `unknown_account`. It showed before that fix too.

**The fix.** That cause keeps the key too. No independent trial has followed this change.

**What is left.** By its code `keepsKey` also leaves out a revoked key and a proof that may be late. Nobody has tried those. The whole rule would keep the key of every dismissed hop of the wallet's that has a proof.

**Why our checks missed it.** `lab/life` opens a lost account again and never dismisses a blocked break.
