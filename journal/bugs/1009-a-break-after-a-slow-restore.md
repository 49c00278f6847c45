# 1009. A restore refunds the first hop of a paid universal payment that has no stub

- State: fixed
- Class: A
- Takes: a restore, with a universal payment from before format 4 under way
- Found by: CI
- Tests: `TestABackupOfAnEarlierReleaseCanBeRestored`

**How it showed.** That test failed once on a crowded machine, where a connector logged an `unpaid` break.

**Cause.** Load had nothing to do with it. The break was listed in every run, and the test passed only by ending within the 5 s for which the connector kept quiet. Left running on an idle machine, both fixtures showed it: the sender was refunded, the receiver was paid, and the connector lacked 126.01 KES.
A restore freezes each held universal escrow until its payer speaks for it. A wallet did so only when a connector brought it the payment's stub, and a payment from before format 4 has none.

**The fix.** A connector that has no readable stub names the first hop's slot in its `Replay`. The wallet reads that escrow from its own ledger, takes the route from its note, and goes on as it would with a stub. The test now wants that payment `paid`.

**Wrong guesses.** We took it for [bug 1003](1003-a-loss-that-mends.md), and began by running the test on one starved core, where it passed.

**Cost.** One optional field in `Replay`.
