# 6070. If a lost closing is repeated twice, the account's true holder is refused its own payments

- State: fixed
- Class: B
- Takes: a closing of a pooled account by an earlier release, a restore that loses it, and two repeats with no key
- Found by: a review (K7)
- Tests: `TestAHolderKeepsItsPaymentThoughALostClosingIsRepeatedTwice`, `TestTwoLostClosingsThatTheCoreDoesNotKnowAreTwoHolders`

**How it showed.** This is the cost of the fix of [bug 3720](3720-two-lost-closings-of-the-last-release.md). In the test the holder's key from the lost window gets `already_debited`, and a return of that payment is refunded as `holder_in_doubt`. The test's core drops the wallet's marks, and the old program is not run.

**Cause.** Such a closing left no number with the core. Without a key, the wallet cannot tell a second repeat from a second lost closing, and counts one holder too many.

**The fix.** The wallet no longer guesses. A second such closing with no key is refused, and the refusal says to give it a key that begins with `earlier-release:`. Such a key counts one holder, however often it is repeated.

An ordinary key would not do, since it names the next holder, whose payments bear a count. We turned down telling the two apart by the core's marks, which fails when closings of both kinds are repeated out of order.

**Cost.** A provider that has lost two such closings of one account must give the second a key.

**Tests that changed.** The test of 3720 repeated both closings with no key. It now gives the second one, repeats that, and makes the same checks of both holders.

**Why it was missed.** It was the known cost of that fix. No simulated run has a closing by an earlier release.
