# 610. After an upgrade, an open offer's webhook comes again under a new ID

- State: fixed
- Class: E
- Takes: an operator's act
- Found by: a tester of the clients
- Tests: `TestOffersKeepTheirIDsAcrossAnUpgradeAndALostDisk`

**How it shows.** After an upgrade from 05015f6, 11 open offers were posted again, each with a new `webhook-id`.

**Cause.** The fix of [bug 280](280-webhook-ids-after-a-restore.md) put a time in the ID. Its seam keeps the old form for outcomes alone.

**Promise broken.** A webhook keeps its ID. It takes an upgrade from a release that kept no records, and to answer an offer twice does no harm.

**What was tried.** Offers from before the ledger's first record kept the old form. That changed IDs after a lost disk ([bug 616](616-first-offers-renamed-after-a-lost-disk.md)), and was undone.
It also left an offer that stayed open through two upgrades changing its ID at each. On the ledger, an offer that the old release posted looks like the first offers of a later one: both precede every record.

**The fix.** An upgrade is now a stop of the whole network, and the wallet's migration can see which release wrote `webhooks.json`. If that one put no time in an ID, a row keeps the ledger's time at the upgrade, and offers from before it keep the old form.
The row outlives the disk, so bug 616 does not come back. An offer that is open while its wallet both upgrades and loses its disk still gets a new ID, since nothing then says which release it was.

**The test** starts a wallet with such a file and an open offer, makes another offer, and then wipes the disk. Only the first ID has no time, and neither changes.
