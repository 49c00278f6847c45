# 95. A ledger that makes up executions has a connector refuse payments between two other ledgers as ledger_slow

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestALedgersMadeUpExecutionsCloseNoOtherPair`

**How it showed.** Ledger X, on which the connector had one cent, showed it some 60,000 executions a second with good signatures. Meanwhile 10 of 10 payments from A to B were refused as `ledger_slow`.

**Cause.** The connector claims each such execution on every other ledger, so some 70,000 claims were open at A. Their wait counted as A's slowness. They also found no room there, and each that was answered `busy` was repeated 50 ms later, ahead of honest requests.

**The fix.** A claim that rests on another ledger's word alone is not timed. That was not enough on three cores: 9 of 10 payments then stalled instead. So such claims are also repeated at no more than 10,240 a second, in turns by the ledger that caused them. A true claim is reserved, and is not answered `busy` for want of room.

We did not filter claims by the escrows that the connector knows of. A standby or a second process may not know them yet, and would lose money.

**What it costs.** The other ledgers still do the work of refusing the claims. Not measured.

**The tests.** The test is the case that first showed it, on real processes. It failed without the fix, and with only its first half. With both it passed five runs of five on three cores.
