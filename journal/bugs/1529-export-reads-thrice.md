# 1529. The export reads its period's history three times

- State: open
- Class: E
- Takes: a day of millions of payments
- Found by: a tester
- Tests: none

**Cause.** It reads once for the sums, once for the amounts and once for the keys and memos. [120,000 payments took 18 s](../back-office.md#the-export).

**A way to fix it.** A page of the wallet's history could carry its escrows, which saves one read. Closing balances in the ledger's segments would save another.
