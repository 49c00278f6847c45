# 1529. The export reads its period twice, and all that has happened since

- State: open
- Class: E
- Takes: a day of millions of payments
- Found by: a tester
- Tests: `TestAnExportReadsOnlyItsPeriod`

**Cause.** The ledger keeps no old balances, so the export works back from the present ones, and then reads its period again for the entries.
That [costs](../interfaces.md#the-export) about 42 µs for each payment in the period, and 12 µs for each since, or 27 µs from the archive.

**A way to fix it.** Closing balances in the ledger's segments would save the first reading.
