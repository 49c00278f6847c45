# 1102. An upgrade does not carry over a bill that the old release's disk had lost

- State: fixed
- Class: A
- Takes: a disk lost in the month before the upgrade
- Found by: a developer, by reading
- Tests: `TestAnUpgradeKeepsTheBillsThatTheWalletsDiskHadLost`

**How it showed.** A wallet of 701b10d5 loses its disk, and is upgraded before anybody has used a lost bill's URL. That release would have fetched the bill from the ledger then.
After the upgrade the URL got 404, and payments to it were declined. The test shows that on real processes, from that release's own data.

**Cause.** The bill's terms are inscribed under a digest of its secret ID, and lack the ID. So the migration cannot list them.

**The fix.** When a request or an offer names a bill that the rows lack, the wallet looks for its inscription, saves the bill, and then counts its earlier payments from its account's history. Nothing is answered about the bill until that count is whole, and a row keeps its place.
A bill's ID has the time at which it was made, so only those from before the upgrade are looked for. The row that has that time expires after 31 days, with the last such bill. Only `internal/migrate` knows the old form.

**Cost.** For those 31 days a stranger can cause reads of the ledger, eight at a time, and can hold up offers to other bills by a second. That holds for any wallet whose ledger had a history when this release first ran, since a lost disk cannot say which release it had.
As under 701b10d5, such a bill is in no list until it is named, and lacks metadata that did not fit in a slot.
