# 1100. Open Payments keeps every outgoing payment and paid bill in the wallet's rows for good, and they can fill its quota

- State: open
- Class: D
- Takes: plain use for long, or a hostile customer
- Found by: a developer, by reading
- Tests: `TestRecordsOfOldPaymentsLeaveRoomForNewOnes`

**How it would show.** Each takes about 1.5 KB, and up to 8 KB more with metadata. So a quota of 4 GiB holds some three million, or half a million that a customer pads and pays to itself.
After that the wallet refuses whatever needs a new row, with 503. Revocations, settings and the counting of payments go on, in the reserve. Nothing is lost. The quota is a constant, so only a new build can raise it.
The wallet also has all its rows in memory, and reads them at each start.

**Cause.** These records used to be on the wallet's disk, with no bound but its size. Only records that perish are charged to whoever made them.

**Ways to fix it,** not tried. Move a record to the archive when it passes the horizon, as for escrows. Until then an account could be given a share of the quota, but that would stop a large honest shop sooner.
[Neither expiry nor voided slots would do](../interfaces.md#what-was-left-open).
It needs a new feature: rows that the ledger keeps on disk and serves by range. Without the quota, the wallet would run out of memory instead, and then could not even start.
