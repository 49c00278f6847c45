# 2980. A thief's forgery that an earlier release credited is credited again, if a restore after the upgrade loses it

- State: fixed
- Class: A
- Takes: a stolen wallet key, a hostile connector, an upgrade, and then a restore from a backup older than the forgery
- Found by: a review
- Tests: `TestWhatAnEarlierReleaseCreditedUnderEitherIDIsNotCreditedAgain`, `TestAPaymentThatHasHadAnotherIDIsNotAnnouncedAsPaid`

**How it showed.** This is what remains of [bug 2829](2829-a-forgery-in-the-lost-window.md). After a revocation, a connector with the stolen key pays its own money to a customer, with a forged letter. An earlier release tells of that as a transfer.
The wallet is upgraded, the ledger is restored from a backup older than the forgery, and the connector puts the escrow back. It is now a payment with no sender, under another ID, so a bank's core would credit it again. This was shown in the wallet's core alone.

**Cause.** The earlier release chose the ID by whether it believed the letter. The restore loses the record of that choice, and the upgrade's mark too.

**Why no choice of ID is right.** Take two histories that share a backup older than the revocation. In one the escrow came before the wallet knew of the revocation, and was told of as a payment. In the other it came after, and was told of as a transfer.
The entry dates the theft, and not when the wallet heard of it. So after the restore, a wallet with a new disk has the same rows, escrow and directory in both. It took the first, which is what every honest payment in the lost time needs.

**The fix.** The wallet [no longer chooses](../earlier-releases.md). Such a payment has both IDs, as `id` and `earlier_id`, and its record says so for good. The wallet logs it, and its webhook is `incoming.restored`, which no endpoint takes for a plain `paid`.
Before it credits a pooled customer, it asks the bank's core whether that has the earlier ID, and then posts under the one that the core has. We had thought that this needed a new call, but a reserve that cannot succeed already asks for an ID's state.

The first test wanted the transfer's ID back, which the argument above shows to be wrong for an honest payment. Its replacement has a bank that was credited under either ID, or under neither, and wants one credit each time.

**Cost.** One read of the ledger when a wallet first meets a restored backup of an earlier release, and one question to the core for each such payment.
