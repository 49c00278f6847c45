# 2575. Two past fees in one day distort that day's profit

- State: open
- Class: B
- Takes: a fee that changed within the day, and is large beside its trades
- Found by: a review
- Tests: `TestTwoPastFeesInOneDayAreNotTakenForRate`

**Cause.** The fix of bug 2574 fits one line to all the trades at past prices. Nothing records each trade's fee.

**A way to fix it,** not built, is to seal the fee in the payout's note, which changes a format. Until then, give `--rate`.
