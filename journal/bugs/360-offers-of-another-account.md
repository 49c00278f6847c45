# 360. `relay offers` says that nothing is waiting for an account that its token cannot see

- State: fixed
- Class: B
- Takes: plain use
- Found by: a tester of the clients
- Tests: `TestOffersDoesNotSayThatNothingWaitsForAnAccountThatItCannotSee`

**How it showed.** With one customer's token, `relay offers` for another said "Nothing is waiting" and exited 0, whatever was waiting. So it did for an account that does not exist.

**Cause.** The wallet lists the offers that the token may see, and the command picked the account's from those.

**The fix.** If none is left, the command reads the account, and gives that refusal. So do `accept` and `decline`.

**What it costs.** An empty list needs the ledger to answer.

**The tests.** The test, on real processes, failed without the fix and passes with it.
