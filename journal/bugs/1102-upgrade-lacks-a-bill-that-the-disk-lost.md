# 1102. An upgrade does not carry over a bill that the old release's disk had lost

- State: open
- Class: A
- Takes: a disk lost in the month before the upgrade
- Found by: a developer, by reading
- Tests: none

**How it would show.** A wallet of 701b10d5 loses its disk, or goes back to an old one, and is upgraded before anybody has used a lost bill's URL. That release would have fetched the bill from the ledger then.
Now the URL gets 404, and payments to it are declined, so no money is lost and no closed bill opens. Its earlier payments are still in the account's history.

**Cause.** The bill's terms are inscribed under a digest of its secret ID, and lack the ID. So the migration cannot list them.

**Ways round it.** Before the upgrade, have the old release read each such URL once. Or make the bill again.

**A way to fix it,** not built. For a month after the upgrade, look for an inscription whenever an unknown bill is named, and count its payments from its account's history. That would keep the old format in the running wallet, and let strangers cause reads of the ledger.
