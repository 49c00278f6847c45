# 657. A ledger that lies and then goes back crashes a connector

- State: fixed
- Class: C
- Takes: a hostile ledger
- Found by: a tester of the connector
- Tests: `TestAForwardThatWasGivenUpIsNotRedone`, `TestLedgersThatLieAndGoBackCannotCrashUs`

**How it showed.** An outgoing ledger carried out a `Prepare` but answered with a refusal, showed the escrow to the connector's `Void`, and was then restored. The connector panicked, in 3 runs of 3 on real processes.
With no standby, it then missed a claim of 50,000 between two honest ledgers. No release had this bug: it came with the fix of [bug 562](562-running-connector-after-a-restore.md).

**Cause.** A forward that is given up drops its letters, and lasts if its slot turns out to be filled. After a setback it was forwarded again, and the rest of an empty route was taken.

**The fix.** A forward that has been given up is never forwarded. A setback gives it up again, and `secure`, which every forward passes, refuses one.

**What it costs.** Nothing.

**The tests.** Both panic without the fix. In the second, both ledgers show and answer at random, and go back at will. It found no other panic in 30,000 seeds, of which 300 are kept. It does not cover early locks.
The case that first showed it was rerun once: the connector ran on, and claimed.
