# 2806. A declined payment ends as `deadline_passed`, if its sender's ledger was down

- State: fixed
- Class: B
- Takes: an outage of the sender's ledger and wallet, from before a decline until after the deadline
- Found by: an independent trial
- Tests: `TestADeclinedPaymentEndsAsDeclinedThoughTheWordOfThatIsLost`

**Cause.** The fix of bug 2351 asked the last ledger only if the sender's own hop had come back early.

**The fix.** The wallet asks whenever it knows no reason, and goes by when the last hop came back too. The case in which that ledger is silent too was [bug 2777](2777-an-unseen-decline-is-told-as-the-deadline.md).

**What failed.** The new question first had a wait of its own, and an order then took over 5 s to end beside a silent ledger. It now shares the other waits' limit.

**Cost.** One more read for each payment that runs out of time.
