# 503. After an upgrade that was undone and made again, a new disk lacks founders until it restarts

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a tester of the ledger
- Tests: `TestAFolderIsMarkedOrRefused`

**How it showed.** In the runs of [bug 502](502-second-upgrade-stops.md), the replica with the new disk never took founders. That left it open to the faults of [bug 435](435-upgraded-without-founders.md).

**Cause.** It waited for the last peer to be upgraded to take founders that included it. Its peers had kept theirs from the first upgrade, so none did.

**The fix.** Once every peer is in Raft and has founders, it takes all of theirs, as a restart would.

**What it costs.** Nothing.

**The tests.** The test fails without the fix, and passes with it. One rerun on real processes passed.

**Since then.** The mechanism of this fix has been replaced, and its test went with it. The list above has [what covers the bug now](../replaced-tests.md).
