# 2767. A new holder's payment is told `key_reused` after a restore has lost the reopening

- State: fixed
- Class: B
- Takes: a restore that loses a reopening
- Found by: a review
- Tests: `TestAPaymentStaysItsHoldersThoughARestoreLosesTheReopening`

**How it showed.** This was the worse half of [bug 2597](2597-a-lost-reopening.md). Reconciling put the new holder's payment back, and the provider then repeated the reopening. A repeat of the order got `key_reused` in place of `paid`, which invites a second payment under a new key. A return of it was declined.

**Cause.** A payment counted as an earlier holder's by its cursor, and the holder's mark in its nonce was a digest of the lost reopening's cursor.

**The fix.** The mark is made of the holder's number, which a repeated reopening gives again. A payment with the present holder's mark is that holder's, whatever its cursor.

**Cost.** The holder's row has two more numbers. A provider that does not repeat the lost reopenings, as its guide asks, gives a lost holder's number to the next one.
