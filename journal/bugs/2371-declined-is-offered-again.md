# 2371. A declined payment is locked and offered again, and can then be paid

- State: fixed
- Class: B
- Takes: the wallets lose their link for 6 to 11 s
- Found by: an independent trial
- Tests: `TestADeclinedPaymentEndsAsDeclinedThoughTheWordOfThatIsLost`

**How it showed.** This is finding F71, on the unchanged programs of 4ac16274. A declined payment is locked and offered again, and can then be paid.

**Cause.** The receiver's wallet forgot an offer when it ended, and then granted a `Withdraw` as if it had never made one. That word lets a sender try again.

**The fix.** Before it bars a payment that it does not remember, the wallet reads the payment's record. If the payment came, and was not barred then, it grants nothing. Bug 2351's fix tells the sender why.

**Cost.** One more read of the ledger for each withdrawal.
