# 1262. A woken twin gives 200 to an accept of an offer that its successor has declined

- State: fixed
- Class: B
- Takes: a paused wallet, a successor, and opposite answers to the two
- Found by: the attack on rows
- Tests: `TestAnAnswerThatItsOfferEndsAgainstWaitsForTheTerm`

**How it showed.** On real processes, in universal mode, an accept waited in a paused wallet's socket while its successor gave 200 to a decline. The first process woke, and gave 200 too. The payment was refunded.

**Cause.** An answer counted as saved when its offer ended, however it ended. The twin saw the refund, and had not checked its term.

**The fix.** If an offer ends against its answer, the call waits for a check of the term. An offer that a new era has dropped no longer counts as ended.
