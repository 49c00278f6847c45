# 973. A wallet's false consents are checked in spite of its debt if its ledger asks about their payments

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: a tester of the fix of bug 960
- Tests: `TestAQuestionDoesNotPayForAWalletsForgeries`

**How it showed.** The attack of [bug 960](960-vouched-forgeries.md) is repeated, but each ledger asks about 50 made-up payments in each round, and its wallet answers each of them twenty times with false consents.
On eight idle cores other customers' payments took a median of 0.57 and 0.60 s. With `Arrivals` in place of the questions they took 0.18 s, and before that fix 0.63 s. None took over 0.8 s, and no money was at risk.

**Promise broken.** Whoever sends a lot slows only itself (P51).

**Cause.** `pay` let an answer through whatever its sender owes, if the member knows its payment. One `Ask` makes a payment known, and an answer that comes after its deadline may be in line any number of times.

**The fix.** A wallet that owes for forgeries has nothing checked, even for a known payment, unless a deadline waits for it. That is one answer for each payment, in the turn of whoever asks.
The test, on a simulated clock, failed before and passes now. The attack on processes was not run again.

**Cost.** None for an honest wallet, which is never in debt.
