# 2331. Payments that are put back come again under new `webhook-id`s, so an endpoint credits them twice

- State: fixed
- Class: A
- Takes: a restore by the guide
- Found by: an independent trial
- Tests: `TestAPaymentThatIsPutBackKeepsItsWebhookID`, `TestAnOutcomeThatWasPostedBeforeAnUpgradeKeepsItsWebhookID`

**How it showed.** This is finding F31. After a restore, one payment of 5,000 came as two `incoming.paid`, with two IDs.

**Cause.** An ID was made of the cursor and the time of settlement, and a hop that is put back has a new one of each.

**The fix.** An outcome's ID is made of its side, its state and its payment. An offer keeps the old kind, since one that is held again must be answered again, and so does a refusal, which has no payment. The outside check no longer excuses a second ID for a paid outcome.

**The upgrade.** A wallet saves the time of its first start, and whatever settled before then keeps its old ID. A restore can lose that row, and the time is then that of the restore. With the program of 4ac16274, 40 outcomes that were owed at its stop all came under their old IDs afterwards.

**Cost.** One row and one digest for each outcome. A payment that an earlier release announced, and that a restore after the upgrade puts back, still gets a new ID, since its cursor is lost. That is [2664](2664-lost-before-it-was-marked.md). A backup that is taken after the upgrade rules that out.
