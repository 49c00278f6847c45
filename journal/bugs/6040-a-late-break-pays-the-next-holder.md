# 6040. After a waiver, a payment that a restore had lost is paid to the account's next holder

- State: fixed
- Class: A
- Takes: a restore, a waiver of the sender's wallet, and a change of holder before that wallet is back
- Found by: a review (K4)
- Tests: `TestABreakDoesNotPayTheHolderThatCameAfterAWaiver`, `TestALateHopNeitherPaysNorChargesAnAccountsNextHolder`

**How it showed.** This is what [bug 3802](3802-a-break-is-listed-after-the-closing.md) left. In the test a restore loses a payment of 70 to a pooled account, and its connector stays away. The operator waives that connector, its unknown keys and the sender's wallet, and the account changes hands.
That wallet then returns and lists the break. To settle it pays the next holder the 70.

**Cause.** A break names only an account, and the ledger does not remember that the account has been closed since the restore. The waiver ends the wait that kept it from being closed.

**The fix.** From format 4.4, the book notes the time of each closing that it takes while a waived member has not finished. A restored ledger's wallet now names a pooled account in its closing too. For a payment that may be older than such a closing:

- its hop is not put back, into that account or out of it, and is `blocked` as `holder_changed`;
- the suspense account pays its break to `provider-float` if its payee has left, with the payment's ID in the memo.

The first part mends a case that the page had missed. A waived connector that came back paid the next holder with no operator at all, or had it charged.

We turned down refusing every closing until the member is back, since it may never be. To clear the notes at every restore would lose those that still matter, so each is compared with its payment's time, [until its member has finished](8005-a-next-holders-payments-are-blocked.md).

**Cost.** A row for each such account. The operator must name these breaks, and collect each from its payer, since the hop never executes. A replica that keeps the ledger at an earlier format also keeps this bug.

**Why it was missed.** The simulator and lab/check close no accounts, and lab/life waives nobody. The books balance whoever is paid.
