# 384. A connector never logs a loss that an earlier run had no time to look into, if that run traded much afterwards

- State: open
- Class: E
- Takes: an ordinary fault
- Found by: a developer of the connector
- Tests: `TestALossThatAnEarlierRunLeftUnreportedIsReported`

**How it shows.** This is what remains of [bug 382](382-losses-not-logged.md). A connector is cut off from its outgoing ledger while an incoming escrow expires. It settles over 1,000 other escrows on the incoming ledger, and is restarted before the cut ends. No run logs that loss. The money was lost in any case.

**Cause.** A run takes it that the one before reported whatever expired while that was trading. Nothing records how far that one's search had come.

**A way to fix it.** Not tried. Save, for each ledger, the time before which every expired escrow has been looked into, and read back to it. That would also keep a restart from reporting an old loss again. A lost disk would still need the present rule.
