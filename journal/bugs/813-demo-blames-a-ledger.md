# 813. The demo says that a healthy ledger is slow, when its connector has been killed

- State: fixed
- Class: B
- Takes: an ordinary fault
- Found by: the console's test in a browser
- Tests: `TestAConnectorThatHasCarriedAPaymentSinceABreakNeedsNoTimeToLink`

**How it showed.** The demo's third payment ended as `ledger_slow` by japan, and not as `stalled` by the connector that had been killed, in 6 runs of 6. It was in no release.

**Promise broken.** P33.

**Cause.** The fix of [bug 810](810-convicted-while-linking-again.md) excuses a connector for 500 ms after a ledger begins to serve, since it may still be linking. The demo is that quick, though the connector had already carried two payments.

**The fix.** A wallet remembers the latest paid attempt through each connector and ledger. If that was prepared after the ledger began to serve, the connector was back by the time it settled.
A first version excused nothing once such a payment was known, and convicted an honest connector after one restart of six, probably for escrows that were prepared while it was still away.

**The test.** The first version of it failed without the fix. The demo now names the connector. Bug 810's case had no conviction in 12 restarts.
