# 5150. A repeated Open Payments call pays twice once a list has been asked for

- State: fixed
- Class: A
- Takes: a lost answer
- Found by: an independent trial (G15, K16)
- Tests: `TestARepeatPaysOnceThoughAListHasShownItsPayment`, `TestARepeatPaysOnceThoughARestoreHasForgottenAList`, `TestNoReadLetsALikePaymentFollowThoseThatARestorePutBack`

**How it showed.** An application made a payment of 7,000 with no quote, and the answer was lost. Another part of it listed the account's payments. The repeat, which the official client signs anew, was answered 201, and the sender was charged 14,000. It happened even if the list's answer was lost too.

**Cause.** [2661](2661-like-payment-called-made.md) took any list that had a payment for proof that the maker of the next like request knew of it. A list shows only that somebody asked. A read had the same flaw one step later, since a page that lists payments also learns their URLs.

**The fix.** A read lets a like payment follow only if the URL can have come from nowhere but an answer to the request, or to a repeat of it. So a list, by any client, first marks the unread payments that it shows, and no read of a marked one counts.
A restore may lose such a mark, so no read counts for a payment from before it, either. A like request then gets `possible_repeat` until its `metadata` differs, and that answer no longer suggests a read.

**Other ways.** Ignoring lists alone would pass the trial, and fail as soon as the page read what it had listed. Refusing every like payment until its `metadata` differs is simpler, but breaks the guide's own steps for two equal instalments, in which nothing is in doubt.

**Cost.** An application that lists an unread payment, and then means an identical one, must vary `metadata` or use a quote. Such a payment keeps its extra row, and stays off the shelf, for 30 days, as one that is never read does.

**Why it was missed.** A test and the guide both pinned the rule as intended. The simulator and `lab/life` make no Open Payments calls, `lab/check` makes none without a quote, and to the audit these are two keys that each paid once.
