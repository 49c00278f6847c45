# 461. Bug 330 was fixed only for numbered accounts

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the clients
- Tests: `TestAPaymentBetweenOurCustomersOutlastsOurKeysGrant`

**How it showed.** The case of [bug 330](330-own-payment-lost-at-a-late-reload.md), between two named accounts, was still refunded at its deadline, in 2 runs of 2 on real processes. A ledger that is set up by the guide has no other kind.

**Cause.** `ownLetter` required that the wallet already knew the payer to be its customer. It knows that of a named account only after some calls, and forgets it at each start.

**The fix.** An escrow's note shows it too, since the ledger shows a note only to those who hold the payer's account.

**What it costs.** Nothing that we know of.

**The tests.** The test has new rows for named accounts, one of which fails without the fix. The case that first showed the bug was rerun once, and was paid.
