# 2328. A restore does not halt money if the back office was first used after the backup, so withdrawn cash is spent again

- State: fixed
- Class: A
- Takes: a restore by the guide
- Found by: an independent trial
- Tests: `TestARestoreHaltsAProviderWhoseBackOfficeIsNewerThanTheBackup`

**How it showed.** This is finding F28. A provider made its first withdrawal after the backup. After the restore nothing was halted, and the customer spent the money that it had had in cash.

**Cause.** The halt held while a row was in doubt, and a missing row meant "go on". The restore had lost that row too. It was also missing whenever the rows were being read again, and the provider's next deed wrote it as if confirmed.

**The fix.** On a restored ledger money leaves only if the provider has confirmed in this era (package `halt`). Nothing else writes the row. During the halt a repeat of a key that the ledger has gets its answer, where it used to be refused.

**Cost.** Every restore now needs `relay confirm LEDGER freezes`, and so does `abandon_rows`. A ledger that an earlier release restored, and whose provider never confirmed or used its back office, needs it once after the upgrade.
