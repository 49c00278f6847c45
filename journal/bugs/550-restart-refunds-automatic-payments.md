# 550. A wallet's restart refunds payments to accounts that accept automatically

- State: fixed
- Class: E
- Takes: plain use
- Found by: a tester of the fixes
- Tests: `TestTheDefaultCoversAnOfferThatCameDuringARestart`

**How it showed.** The default of `auto_accept` is on and always was, and one customer has chosen to be asked, so that first payments to the others are not prompt. The wallet restarts under load.
Offers that were on their way are put to customers who are not listening, and are refunded at their deadlines: up to 40 of 2,400 at a SIGTERM, and about 50 of 300 if the wallet froze first. The last release refunded none.

**Promise broken.** With automatic acceptance, future offers are accepted without asking.

**Cause.** The first fix of [bug 518](518-old-note-of-the-default.md), which was never released, let the default cover no offer from before the start that had no record.

**The fix.** That fix is replaced. `default.json` is back, and the ledger has the default's changes, as bug 518's page now says, with the costs.

**The tests.** The test fails without the fix, and passes with it. On real processes, three runs with a SIGTERM and three with a freeze refunded nothing.
