# 658. After a true vouch, a connector writes off escrows that paid it

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the connector
- Tests: `TestRestoreSeeds`, `TestARepeatIsANewPaymentIfEveryHopIsLost`

**How it showed.** 8,000 atomic payments were paid out while the incoming ledger was down. It came back by a vouch, with nothing lost. The connector logged 2,797 losses, and showed a margin of -22,767 for a true 8,000. The balances were right.
It showed in 4 runs of 4 on real processes, one of them a plain restart soon after a vouch. No release had this bug: it came with the fix of bug 654.

**Cause.** An escrow was written off if the stream was complete and had not shown it. But a ledger drops an escrow from a stream's backlog if it settles before its turn, and the stream is complete without the news of that.

**The fix.** The connector asks the ledger about each such escrow with a `Probe`, and writes off only what the ledger says that it does not have (`connector/restored.go`). That needs nothing new of a ledger.
The next round of questions waits for the last one's answers, so a liar cannot pile them up.

**What it costs.** One or two reads for each escrow that is not shown again after a setback. No format changes.

**The tests.** The test fails without the fix. The case that first showed it was rerun, with no loss and a margin of 8,000.

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
