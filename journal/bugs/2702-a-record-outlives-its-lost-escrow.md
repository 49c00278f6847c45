# 2702. A payment that arrives as its ledger is lost comes back as a transfer, with no sender or memo

- State: fixed
- Class: B
- Takes: a restore that loses an incoming escrow whose record the wallet had sent, and not had answered
- Found by: CI
- Tests: `TestNoRecordOfALostEscrowIsFiledInTheNextEra`

**How it showed.** `TestASecondProvidersLife` failed once. A universal payment was ordered just as its receiver's ledger was lost, and executed 90 ms after that had opened again.
The money arrived once. But the webhook was `transfer.paid` under another ID, and the export named the connector as its sender.

**Cause.** The wallet repeated its unanswered record in the new era, and the connector then made the lost escrow anew. A record that is older than its escrow [counts as a thief's](451-thief-plants-a-record.md), and its slot cannot be filled again.
We traced this from the run's times and by reading, and did not read the record on its disk. The new test shows the repeat without the fix.

**A wrong guess.** We first took the hop to have been put back with a later date. One that is put back has the earliest date that it can have had.

**The fix.** Records are never sent in another era. An escrow that comes again is filed again.

**Cost.** None in ordinary use.
