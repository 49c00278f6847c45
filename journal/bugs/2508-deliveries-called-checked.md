# 2508. A wallet tells a restored ledger that its deliveries are checked when one could not be

- State: fixed
- Class: B
- Takes: a restore, and a volume that is away
- Found by: a review
- Tests: `TestAWalletDoesNotFinishWhileAPaymentCanBeNeitherCheckedNorListed`

**How it showed.** In a unit test, a restored ledger answered a wallet's probe with `archived`, or refused its break. The wallet logged that, and still reported that all its deliveries were checked.

**Cause.** It took "cannot tell" for done.

**The fix.** It asks about each such payment again every second, and reports only when none is left. `relay ledger breaks` names the wallet until then.

**Cost.** None.
