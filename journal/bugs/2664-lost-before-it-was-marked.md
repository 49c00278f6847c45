# 2664. A payment that an earlier release announced comes under a new `webhook-id` if a restore puts it back

- State: open
- Class: A
- Takes: an upgrade, and then a restore from a backup that is older than it
- Found by: an independent trial
- Tests: `TestAPaymentFromBeforeAnUpgradeThatIsPutBackKeepsItsWebhookID`

**How it shows.** An endpoint that goes by `webhook-id` alone credits the payment twice. It is what remains of [2331](2331-webhook-twice-after-restore.md). Likewise, a payment that is lost before the upgraded wallet has [marked it](2663-earlier-release-left-no-marks.md) can be credited twice in a bank's core.

**Why it is open.** The old ID was made of the payment's cursor and time of settlement, and the restore loses both. Only the endpoint still has them, and it cannot be asked. Nor can the wallet tell whether the payment was announced at all, so to keep silent would lose some.
It could copy the old IDs to its own disk at the upgrade, which would help if that disk outlived the ledger's. That was not built. The backup that the upgrade's steps ask for ends the risk.
