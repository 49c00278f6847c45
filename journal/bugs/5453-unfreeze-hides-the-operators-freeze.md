# 5453. The console's Unfreeze does not say that the freeze is the operator's

- State: fixed
- Class: E
- Takes: a provider that unfreezes an account which the operator has frozen
- Found by: an independent trial (G45)
- Tests: `TestUnfreezeSaysThatTheFreezeIsTheOperators`

**How it showed.** Unfreeze was refused with "the account is frozen: unfreeze it first, or if the ledger's operator has frozen it, ask the operator". The command and the API said the same.

**Cause.** The wallet had one text for that refusal, whatever had been asked.

**The fix.** The ledger refuses an unfreeze in that way only under the operator's freeze, so the wallet says just that. We first guessed that the console took the refusal for a success, which it does not.

**Cost.** None.
