# 2853. A payment whose name was confirmed waits for the limit on guesses

- State: fixed
- Class: E
- Takes: a batch with over 30 wrong receivers, and a right one whose account has changed hands or is in a core
- Found by: an independent trial
- Tests: `TestAConfirmedNameDoesNotWaitBehindWrongOnes`

**How it showed.** Three orders with the right name held their money for 10 s. With a deadline of 9 s they were refunded.

**Cause.** The fix of [2841](2841-a-named-payment-reaches-the-next-holder.md) took the name in every payment for a new guess.

**The fix.** The receiver's wallet remembers at least the last 16,384 names that it has confirmed to each other wallet. Such a name is still compared, but at once: that wallet knows it already.

**Cost.** A hash in memory for each. A restart [forgets them](2858-a-restart-forgets-confirmed-names.md).
