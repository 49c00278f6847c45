# 2854. An account's next holder reads the sender and memo of a payment that was refused as another's

- State: fixed
- Class: C
- Takes: an account that changes hands while a named payment is on its way
- Found by: an independent trial
- Tests: `TestTheNextHolderIsNotShownTheLetterOfARefundedPayment`

**How it showed.** A payment for Ada Obi was refunded as `no_match`. Brian Otieno's token then read its sender, and the memo "Ada, for your operation".

**Cause.** History gives a payment to whoever held the account at its cursor.

**The fix.** In an account that has changed hands, a refunded payment is shown without its sender and memo if it names somebody else, or returns an earlier holder's payment. Events follow the same rule.

**Not chosen.** A mark in the payment's record would be too late where a core is asked, since the record is written first. To hide the payment altogether would keep its end from a core that had agreed to it.

**Cost.** Its ID and amount still show. The name is compared with the one that the wallet has now, so a later holder's own refunded payments lose their senders too, if it has changed its name or only a core has that.
