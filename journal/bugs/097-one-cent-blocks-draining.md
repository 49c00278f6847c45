# 97. One parked cent that names a silent ledger keeps a restarted connector from ever reporting that it has drained

- State: fixed
- Class: D
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestACentThatNamesASilentLedgerDoesNotKeepUsFromDraining`

**How it showed.** A cent was held for a connector when it started. Its letter named a ledger with which there was no pair, and which was down. A day after the cent's refund `under_way` was still 1, so `relay admin drained` could not succeed.

**Cause.** Only the named ledger's answer could end the forward.

**The fix.** A forward to a ledger that the connector does not use ends when its incoming escrow settles, since nothing is left to claim. Open requests to such a ledger no longer count as under way, and its history is not searched for losses.

**What it costs.** If the connector did once use that ledger, and has lost the disk that said so, a loss there goes unreported once the incoming escrow has expired.

**The tests.** The test is the case that first showed it. It failed without the fix, and passes with it. The simulator also checks, after every seed, that no honest connector still counts a payment.
