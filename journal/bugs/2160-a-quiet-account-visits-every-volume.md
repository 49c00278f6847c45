# 2160. The history of a quiet account visits every volume of the archive

- State: fixed
- Class: E
- Takes: an account with few payments, on a ledger with years of archive
- Found by: a benchmark, and reading
- Tests: `TestTheHistoryOfAQuietAccountIsOnePage`, `TestGuidesHideNoPayment`

**How it shows.** A statement of ten payments took 2 ms of CPU at hand, and 13 ms with a small archive. A page looks into 32 volumes, and a busy ledger makes at least four a day.
So a year takes some 46 pages, most of them empty, and a customer's token earns ten pages a second.

**Cause.** Each volume has its own index of accounts, and nothing says which volumes have an account.

**The fix.** A replica makes [guides](../object-storage.md#quiet-accounts), each of which says which of up to 64 volumes have an account. A page passes over the rest, so it covers up to 2,048 volumes.
