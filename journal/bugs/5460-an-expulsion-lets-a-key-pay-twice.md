# 5460. Expelling a silent connector lets a lost order pay again, with no waiver

- State: fixed
- Class: A
- Takes: a restore, and the expulsion of a connector that has not reported
- Found by: an independent trial (G46, K3)
- Tests: `TestAnExpulsionEndsNoDoubtAboutALostKey`, `TestARestoreDoesNotWaitForAConnectorThatItsBackupHasAsExpelled`

**How it showed.** A restore lost an order of 7,000, whose connector was down. The keeper expelled that connector. The ledger then opened and took any key, so the repeat went through another, and the receiver had 14,000. No break was listed.

**Cause.** The ledger waited for, and doubted the keys of, only those connectors that were in the directory at that moment. So another firm's act ended a doubt that only the operator may end. The guide said so, against promises 7 and 11.

**The fix.** An expelled connector counts like any other that is away, until the operator waives it and the unknown keys. An expulsion has no date, and every restore cannot wait for every firm that has ever left. So from format 4.4 a leader logs each that it sees, with the keeper's serial, and a restore passes over those that were logged before its lost window.

**What we turned down.** A list of the connectors as of the restore would miss one that was expelled in the lost window, or while the ledger was down. A list of those with accounts would miss one that has a later hop, and a date in the keeper's word would change a signed format.

**Cost.** One record for each expelled connector. A backup from before format 4.4 has none, so its restore waits for the operator's waiver if any connector has ever been expelled.

**Why the checks missed it.** The simulator waives a connector that stays away, and `lab/life` and `lab/check` wait for it. None expels one while a ledger reconciles. The model had a fixed set of connectors, and now fails with `EXPULSION_OPENS`. The audit can see only the hops that are left.
