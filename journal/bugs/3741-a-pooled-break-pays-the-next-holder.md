# 3741. A pooled account can be closed while a break is owed to it, and the break then pays its next holder

- State: fixed
- Class: A
- Takes: a restore that leaves a break for a pooled customer whose core has not posted the payment, and a change of holder before the operator settles it
- Found by: a review
- Tests: `TestABreakOfAPooledAccountDoesNotPayItsNextHolder`

**How it showed.** A payment of 70 executes, and the ledger and the wallet go down before the core has posted it. Its connector stays away after the restore, so it is listed as `undelivered`. The core removes the account, and the wallet accepts its closing.
The operator then settles the break. The core credits the 70 to the next holder, whose token shows the payment too.
If the core had posted the payment, it is not credited again, but the next holder is still shown it.

**Cause.** The fix of [3721](3721-a-break-pays-the-next-holder.md) is in the ledger's `CloseAccount`. A pooled closing never sends that: it only records a deed on the provider's float. The break does name the customer as its payee, but nothing reads it.
The core still has the payment's reservation, but its contract does not forbid removing such an account.

**It is more than [bug 2597](2597-a-lost-reopening.md).** No closing is lost here. The account changes hands after the halt, while the ledger lists the break, so it is known whose money this is.

**The fix.** The wallet reads the ledger's list first, and refuses the closing as `not_empty` while an open break names the account as its payer or payee.
The check is not in the ledger's command, since that comes last: by then the account has been handed over, and a refusal would leave its holder without tokens or history.
