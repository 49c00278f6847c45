# 943. An app that queues its list reads bills that were made after its grant was revoked

- State: fixed
- Class: C
- Takes: a hostile app that had a grant to list
- Found by: a tester of the fix of bug 941
- Tests: `TestAReadShowsNothingOnceItsPassHasEnded`

**How it showed.** An app has a holder's consent to `list-all`. It sends 120 requests for a long page of its own, and then one for the holder's bills.
The holder revokes the grant and gets 200, and a new list gets 401. Half a second later the holder makes a bill. The queued list then returns that bill with its metadata, 2 to 3 s after the revocation.
On real processes it did so in three tries of three. It did not without the 120 requests, before the fix of [bug 941](941-long-lists-stop-open-payments.md), or in the last release.

**Promise broken.** P35: no revoked token with consent works.

**Cause,** as the code then was. `list` authorizes, waits for its turn at pages, and reads what the store has then. It waits behind its own source's lists, so the app chooses how long, and the revocation does not wait with it.

**The fix.** `readPage` takes a snapshot of the store before it waits, and reads the page from that. `list` also checks that the grant has the same token in the snapshot.
So a list that was sent before a revocation may still be answered after it, but has only records that were there while its token held. On real processes, three tries of three showed no later bill.
That left [bug 976](976-revoked-grant-lists-later-state.md), whose fix moved the check to the end, so such a list is now refused.

**Cost.** A list reads its grant once more. See also [bug 944](944-lists-wait-for-the-store-in-single-file.md).

**The tests.** The first holds the turn at pages while a grant ends and a bill is made. Its grant needs no consent, but takes the same path.
The second ends the grant just after it is authorized. The third changes and closes the store while a reader waits.

**Since then.** The mechanism of this fix has been replaced, and its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
