# 1005. A connector that is cut off for a whole horizon may log a loss for a claim that was paid

- State: fixed
- Class: B
- Takes: a connector that runs on while it is cut off from a ledger for longer than that ledger's horizon
- Found by: the simulator, in 3 of 2,000 seeds with `--horizon`
- Tests: `TestAClaimWhoseEscrowIsForgottenIsALossOnlyIfTheArchiveSaysSo`, `TestALossIsReportedOnceAnArchiveIsBackInReach`, `TestAnEscrowWhoseSlotCannotBeReadIsNotGivenUp`

**How it showed.** In seed 1184 of `--horizon`, a claim executed and its answer was lost. When the connector repeated it, the ledger had forgotten the escrow, and said `not_found`. The connector logged `lost money`, and had the money.
Seed 2468 had the same symptom, and in seed 1860 a real loss went unreported. Those two no longer failed at 4ac16274, so they could not be traced.

**Cause.** Any refusal of a claim was taken for a loss, and any refusal of a read for an empty slot or page. So an archive that was out of reach ended a search, and the mark that was then saved hid the loss from every later run. That may have been seed 1860.

**The fix.** After such a refusal the connector reads the escrow with its deadline, so that the archive answers. A read that a ledger cannot answer is repeated, and holds the mark back. An escrow whose onward slot cannot be read is neither forwarded nor handed back.

**Cost.** A read every 5 s for each question that waits for an archive.
