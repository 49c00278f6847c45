# 610. After an upgrade, an open offer's webhook comes again under a new ID

- State: fixed
- Class: E
- Takes: an operator's act
- Found by: a tester of the clients
- Tests: `TestOffersKeepTheirIDsAcrossAnUpgradeAndALostDisk`

**How it showed.** After an upgrade from 05015f6, 11 open offers were posted again, each with a new `webhook-id`.

**Cause.** The fix of [bug 280](280-webhook-ids-after-a-restore.md) put a time in the ID. Its seam keeps the old form for outcomes alone.

**The fix.** The releases with the old form also kept no records, and the ledger shows where records begin. An offer from before that keeps the old form, even after a lost disk.

**What it costs.** The webhook of an offer from before the wallet's start may wait while the wallet reads history as far as the first record. That happens after such an upgrade or a lost disk, and is one page if the ledger has always had records. Lists and streams do not wait. An offer that stays open through two upgrades, the first to a release between bug 280 and this fix, changes its ID at each.

**The tests.** The test fails without the fix. It stands in for the old release with a wallet that writes no records.
