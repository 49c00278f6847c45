# 2854. An account's next holder reads the sender and memo of a payment that was refused as another's

- State: fixed
- Class: C
- Takes: an account that changes hands while a named payment is on its way
- Found by: an independent trial
- Tests: `TestTheNextHolderIsNotShownTheLetterOfARefundedPayment`

**How it showed.** A payment for Ada Obi was refunded as `no_match`. Brian Otieno's token then read its sender, and the memo "Ada, for your operation".

**Cause.** History gives a payment to whoever held the account at its cursor.

**The fix.** In an account that has changed hands, a refunded payment is shown without its sender and memo if it names somebody else, or returns an earlier holder's payment. Events follow the same rule.

**Not chosen.** To hide the payment altogether would keep its end from a core that had agreed to it.

**Cost.** Its ID and amount still show. The name is compared with the wallet's own, since the record is written before a core is asked. So a later holder's own refunded payments lose their senders too, if only a core has its name. We first compared it at each read, which was [bug 2902](2902-a-rename-changes-history.md).
