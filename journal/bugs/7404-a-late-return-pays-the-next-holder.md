# 7404. A hub's late return pays the next holder of a closed account

- State: fixed
- Class: A
- Takes: a pacs.004 comes after the horizon, and the first sender's account has changed hands
- Found by: an independent trial
- Tests: `TestAReturnFromBeyondTheHorizonDoesNotPayTheNextHolder`

**How it showed.** A customer paid a gateway's bank. Its provider closed the account and gave the name to somebody else. The hub returned the payment after the horizon, and was told `ACSC`. The new holder had the money. Within the horizon the same pacs.004 was refused.

**Cause.** When the wallet refused to quote a return, as `no_original` or `too_old`, the gateway sent it as an ordinary payment. Only a return carries the proof by which the receiver's wallet knows whose payment it was. The same code sent a return from an account that had itself changed hands, which the wallet refuses as `no_original` too.

**The fix.** The gateway no longer does that, and the hub gets `RJCT AG09`. A hub that still wants to pay sends a pacs.008, and so knows that it pays an account and not a holder.

We turned down two other ways. To give the first debtor's name with the payment fails at any bank with a gateway, which knows no names. To have the wallet attach the proof from its archive needs a new kind of order, which the ledger could not check against the original's amount.

**Cost.** A pacs.004 no longer works after the horizon, so a bank must set that longer than its scheme's time for returns. `TestAReturnFromBeyondTheHorizonIsStillAReturn` required the old behaviour, and the new test takes its place.

**Why it was missed.** The simulator, `lab/life` and `lab/check` run no gateway, and to the audit it was an ordinary payment. The test of a late return never closed an account.
