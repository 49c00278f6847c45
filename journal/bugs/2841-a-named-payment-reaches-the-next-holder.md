# 2841. A payment that names its receiver reaches the account's next holder

- State: fixed
- Class: A
- Takes: an account that changes hands within 10 s of the check, or after the payment has locked
- Found by: an independent trial
- Tests: `TestAnOrderThatWaitedDoesNotPayItsReceiversNextHolder`, `TestAPaymentThatNamesItsReceiverDoesNotReachWhoeverACoreGivesTheAccountTo`, `TestAPaymentIsNoWayAroundTheLimitOnGuessedNames`

**How it showed.** An order for Ada Obi waited 3 s for its connector. Her account was closed and reopened meanwhile, and Brian Otieno was paid. It is what remained of [2596](2596-a-waiting-order-pays-the-next-holder.md).

**Cause.** The check of a name bound nobody. No further check by the sender can help once the money has locked.

**The fix.** The name travels in the receiver's letter. That wallet compares it while the last hop is held, when the account cannot be closed, and before it shows or accepts the offer. A mismatch is refunded as `no_match`. The sender's second check is gone.
An account on the ledger that has had only one holder is not compared, so a holder's new name stops nothing that is on its way. Where a provider has a core, that is asked after it has agreed to the credit.

**A trap.** A hostile wallet could have guessed names with payments in place of questions. A mismatch therefore counts against the same limit, beyond which right and wrong names wait alike.

**Not chosen.** The answer to the check could give a mark of the holder for the letter to quote. The sender would have to store it, and only a core knows a pooled account's holders.

**Cost.** One field at the end of `Annex`, and one look-up in the core for each named payment to an account that it vets. If the refusal is lost on its way, the sender is told [only what the ledgers show](2857-a-lost-no-match-is-called-declined.md).
Wallets of 4ac16274 neither write nor read the field. They pay and are paid as before, and the rule holds once both wallets have been upgraded.
