# 2664. A payment that an earlier release announced comes under a new `webhook-id` if a restore puts it back

- State: fixed
- Class: A
- Takes: an upgrade, and then a restore from a backup that is older than it
- Found by: an independent trial
- Tests: `TestAPaymentFromBeforeAnUpgradeThatIsPutBackIsNotAnnouncedAsPaidTwice`

**How it showed.** An endpoint that goes by `webhook-id` alone credited the payment twice. It is what remained of [2331](2331-webhook-twice-after-restore.md).

**Cause.** The old ID was made of the payment's cursor and time of settlement, and the restore loses both. Only the endpoint still has them, and it cannot be asked. Nor can the wallet tell whether the payment was announced at all.

**The fix.** The wallet says that it is in doubt. If the upgrade's step for webhooks finds the ledger restored, it saves the time of that restore. A payment that was prepared by then and is paid later comes as `incoming.restored` or `outgoing.restored`, and never as `paid` a second time.
The test that showed the bug asked for the old ID, which nobody has. It now asks that only one ID ever comes as `paid`, and that the payment is still announced.

To keep silent would lose those that were never announced. To copy the old IDs to the wallet's disk helps only if the upgrade came before the loss, and that disk outlives the ledger's.

**Cost.** One row, and two types of webhook. An endpoint that ignores them misses the few payments that had not been announced when the ledger was lost, where it used to credit all the others twice.

**What remains** of this page's first form, a payment that is lost before it is marked in a bank's core, is [2761](2761-an-earlier-release-left-no-trace.md).
