# 1301. A ledger withdraws its longer failover while its third replica is still copying

- State: fixed
- Class: A
- Takes: a replica that needs over a minute to catch up, and a restart of another
- Found by: a tester of demotion
- Tests: `TestALedgerIsFragileUntilItsThirdReplicaHasCaughtUp`

**How it showed.** A demoted replica comes back on a slow line, and is promoted at once. A minute later callers allowed 1.5 s for a failover again, though it was still copying.
A restart of either other replica was then an outage that no connector's gap covered. The test shows the wrong bound, and not a payment that is lost by it.

**Promise broken.** While a restart is an outage, connectors' gaps allow for it.

**Cause.** The ledger was fragile only while a replica was demoted.

**The fix.** A voter that has been over 6 s behind the commits does not count as one to spare.
