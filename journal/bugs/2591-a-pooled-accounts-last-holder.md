# 2591. A pooled account's token and grants cannot be ended once its core has removed it, and spend the next holder's money

- State: fixed
- Class: A
- Takes: a bank that gives an account's name to another customer
- Found by: an independent trial
- Tests: `TestWhatAPooledAccountsHolderHadCanBeEndedOnceItsCoreHasRemovedIt`

**How it showed.** An account was removed from the core. Revoking its token and its grant got `unknown_account`. When its number was used again, both spent the new holder's money.

**Cause.** Every call about an account first asked the core for it. And nothing could tell the wallet that a pooled name had changed hands.

**The fix.** Revocations and the list of grants do not ask the core. `relay accounts close` takes a pooled account once the core no longer has it, and ends all that a reopening would.

**Cost.** A bank must make that call. The core's contract has no identity of a holder, so the wallet cannot see a change of hands by itself.
