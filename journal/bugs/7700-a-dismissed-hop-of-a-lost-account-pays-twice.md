# 7700. A lost payment's key pays again if its account was lost too, and its break is dismissed

- State: open
- Class: A
- Takes: a restore that loses an account's opening, and an operator who dismisses its break before the account is opened again
- Found by: an independent trial
- Tests: `TestADismissedHopOfALostAccountKeepsItsKeyFromPaying`

**How it shows.** An account is opened after the backup, and pays 7,000 to another ledger. After the restore its hop is `blocked`, since the account must be opened again, and `settle` refuses it. The operator dismisses it.
The account is opened and given its money again. The order is then `not_found`, and its repeat pays the receiver again, against promises 7 and 11. If the account is in the backup and lacks only the money, the same steps give `unavailable`.

**Cause.** The fix of [7113](7113-a-frozen-payers-lost-payment-pays-twice.md) keeps a dismissed hop's key only for some causes. `keepsKey` leaves out `unknown_account`. By its code it also leaves out a revoked key and a proof that may be late, which we did not try. It showed before that fix too.

**What to try.** Keep the key of every dismissed hop of the wallet's that has a proof, whatever blocked it.
