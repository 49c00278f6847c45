# 976. After a restart, an app that queues its list sees what became of old bills after its grant was revoked

- State: fixed
- Class: C
- Takes: a hostile app that had a grant to list, and a restart or a lost disk
- Found by: a tester of the fix of bug 943
- Tests: `TestAReadShowsNothingOnceItsPassHasEnded`

**How it showed.** The wallet is restarted. An app with a holder's consent to `list-all` queues its list behind 115 long ones, as in [bug 943](943-revoked-grant-lists-later-bills.md).
The holder revokes the grant and gets 200, and a new list gets 401. Half a second later a bill from before the restart is completed. The queued list shows it as completed, some 2 s after the revocation.
After a lost disk, it likewise shows a payment that was made after the revocation, if the bill was brought back and not yet counted.
On real processes each did so in three tries of three. Neither did without the 115 lists, or before the fix of [bug 941](941-long-lists-stop-open-payments.md). No later bill is shown.

**Promise broken.** P35: no revoked token with consent works.

**Cause,** as the code then was. `list` checks the token in the snapshot, and calls `recallRecords` after its wait. That brings the snapshot's bills up to date:
`recallBills` asks the ledger whether an inherited bill is completed now, and `countPage` replaces an uncounted bill with what the store has now.

**The fix.** `list` checks the token last, when it has all that it will show, and no longer in the snapshot. A grant that has gone by then counts as revoked.

**Cost.** A list takes one more turn at the store. One that is under way when its token is rotated or expires gets 401.

**The test** holds the turn at pages while a grant ends and an inherited bill is completed. It fails without the fix.

**Since then.** The mechanism of this fix has been replaced, and its test went with it. The list above has [what covers the bug now](../replaced-tests.md).
