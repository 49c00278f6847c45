# 814. While a ledger's wallet is down, silent connectors make up breaks, and a stalling connector is not named

- State: fixed
- Class: E
- Takes: ordinary faults
- Found by: a tester of the fix of bug 811
- Tests: `TestSilentWatchersMakeUpNoBreakAtABusyLedger`

**How it showed.** A busy ledger's wallet was dead, and 20 or 40 connectors that watched it were paused. A connector that stalled was avoided but not named, and orders ended as `ledger_slow`, in 4 runs of 4 on real processes. It was in no release.

**Promise broken.** P33.

**Cause.** Since the fix of [bug 811](811-heard-by-nobody.md), only an answer shows that the leader is heard. It asked one connector at each tick, and a run of silent ones outlasted the limit.

**The fix.** While no wallet is watching, it also asks the connector that spoke last.

**What it does not cover.** With the wallet down, a connector that keeps speaking last and never answers can still have the same effect, if many others are silent too. So can a wallet that is paused with its link up. That follows from the code, and was not run.

**The test.** It fails without the fix.
