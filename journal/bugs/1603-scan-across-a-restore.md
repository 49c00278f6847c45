# 1603. If a second ledger is restored while a connector reads its hops, the connector can pay for nothing, and no break says so

- State: fixed
- Class: A
- Takes: two restores, of which the second comes while the first is being reconciled
- Found by: the trial of the wallet and the loop
- Tests: `TestAHopIsNotMissedWhenItsLedgerIsRestoredBetweenTwoPages`

**How it showed.** `relay-lab sim --restore --seed 161054`, one of 400 seeds: "c0 paid … for nothing, and has the breaks []".

**Cause.** B had lost a payment's first hop, and its payout on A had executed. The connector read A's held hops up to the cursor 51, and A then died.
It came back from a backup in which the payout was still held, at the cursor 40. The connector went on from 51, and so never saw the payout as held. It executed again too late for the scan of settled hops.
Nobody had the first hop put back, and B opened without it.

**The fix.** A scan begins again if a page is of another era than the page before (`connector/reconcile/reconcile.go`). The test and the seed fail without that, and pass with it.
