# 3721. An account can be closed while a break is owed to it, and the break then pays its next holder

- State: fixed
- Class: A
- Takes: a restore that leaves an `in_doubt` or `undelivered` break for a customer, and a closing and reopening before the operator settles it
- Found by: an independent trial
- Tests: `TestAnAccountIsNotClosedWhileABreakMayBeOwedToIt`

**How it showed.** The ledger closed an empty account that was the payee of an open break. Settling pays whoever has the account by then, so after a reopening that is the next holder. The test shows the closing; the payment was not run.

**Cause.** A closing was refused for an escrow that the backup holds, and for a break that the account must pay. A break that has no escrow, and that is owed to the account, was neither.

**The fix.** From revision 4.3 a closing is refused as `not_empty` while any open break names the account as its payee. The operator settles or dismisses it.

**What it does not cover.** A pooled account could still be closed, which was [bug 3741](3741-a-pooled-break-pays-the-next-holder.md), and a break could be listed after the closing, which was [bug 3802](3802-a-break-is-listed-after-the-closing.md). [The guide](../../docs/guides/provider.md#an-account-that-changed-hands-in-the-lost-window) says what to do.
