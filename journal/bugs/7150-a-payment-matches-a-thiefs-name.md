# 7150. After a theft, a payment that names its receiver is offered to an account with a name that the thief wrote

- State: fixed
- Class: C
- Takes: a stolen wallet's key, and a named payment that was confirmed before the revocation and arrives after it
- Found by: a review
- Tests: `TestANamedPaymentWaitsWhileItsReceiversNameIsSuspended`

**How it showed.** Only in that test. A thief may give its own account a shop's name, so names are suspended until the provider confirms them, and no check of a name matches meanwhile.
An escrow for an account that has changed hands has its name compared again when it arrives, and that comparison used the suspended name.

**The fix.** Such an offer waits until the name is confirmed or set again. It is not declined, since the name is as a rule the holder's own.

**Cost.** It is refunded at its deadline if the provider takes longer.
