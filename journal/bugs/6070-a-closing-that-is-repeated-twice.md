# 6070. If a lost closing is repeated twice, the account's true holder is refused its own payments

- State: open
- Class: B
- Takes: a closing of a pooled account by an earlier release, a restore that loses it, and two repeats with no key
- Found by: a review (K7)
- Tests: `TestAHolderKeepsItsPaymentThoughALostClosingIsRepeatedTwice`

**How it shows.** This is the cost of the fix of [bug 3720](3720-two-lost-closings-of-the-last-release.md). In the test the holder's key from the lost window gets `already_debited`, and a return of that payment is refunded as `holder_in_doubt`. The test's core drops the wallet's marks, and the old program is not run.

**Cause.** Such a closing left no number with the core. Without a key, the wallet cannot tell a second repeat from a second lost closing, and counts one holder too many.

**What to try.** Refuse a lost closing that has no key, unless the core has its number. The provider then gives each lost closing a key of its own, and a repeat changes nothing.
