# 1700. The simulator's audit of a restore may settle the breaks before a wallet has listed its own

- State: fixed
- Class: E
- Takes: two restores, and a connector that never comes back
- Found by: `relay-lab sim --horizon --restore`, in one seed of 450
- Tests: `TestTheAuditOfARestoreWaitsForTheWalletsBreaks`

**How it showed.** A seed failed with "an honest connector is whole", and an open break of the kind `undelivered`. The break was right: the connector that owed that payout was gone.

**Cause.** While a connector is absent, a wallet never finishes checking its deliveries, so the audit did not wait for it at all. It begins ten seconds after the waiver, which could be after the audit had settled the breaks.

**The fix.** The audit waits until that first pass is over. It excuses nothing new, and now checks breaks that it used to miss.

**Cost.** None in the product.
