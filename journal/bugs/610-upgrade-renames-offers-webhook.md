# 610. After an upgrade, an open offer's webhook comes again under a new ID

- State: open
- Class: E
- Takes: an operator's act
- Found by: a tester of the clients
- Tests: `TestOffersKeepTheirIDsAcrossAnUpgradeAndALostDisk`

**How it shows.** After an upgrade from 05015f6, 11 open offers were posted again, each with a new `webhook-id`.

**Cause.** The fix of [bug 280](280-webhook-ids-after-a-restore.md) put a time in the ID. Its seam keeps the old form for outcomes alone.

**Promise broken.** A webhook keeps its ID. It takes an upgrade from a release that kept no records, and to answer an offer twice does no harm.

**What was tried.** Offers from before the ledger's first record kept the old form. That changed IDs after a lost disk ([bug 616](616-first-offers-renamed-after-a-lost-disk.md)), and was undone.
It also left an offer that stayed open through two upgrades changing its ID at each. On the ledger, an offer that the old release posted looks like the first offers of a later one: both precede every record.

**The tests.** The test stands in for the old release with a wallet that writes no records.
