# 2410. A payment that a restore loses for good stays posted in a bank's core

- State: fixed
- Class: A
- Takes: operator's act (restore)
- Found by: a review
- Tests: `TestThePoolEqualsItsMirrorAfterAPaymentIsLostForGood`, `TestEachBankCarriesAPaymentThatBothLedgersLose`, `TestAPaymentThatIsPutBackFromItsPostingKeepsItsWebhookID`, `TestATransferThatIsRepeatedAfterItsPostingWasReversedIsPostedOnce`

**How it showed.** This is item K10. A restore lost a payment between an account on the ledger and a pooled one. The core kept its end, so the mirror differed from the pool until the bank corrected one by hand.

**Cause.** The wallet could ask the core only for an ID that it knew, and the IDs are digests of what is lost.

**The fix.** A core may list its postings. `relay bank lost` shows those whose payments are gone, and `relay bank settle` puts each back, carries it or reverses it. [The design](../settling-lost-postings.md) has the alternatives.

**A core that does not list** works as before, and no fix exists for it. Two histories in which different accounts paid the same sum leave the wallet with the same ledger, mirror and reservations, so it cannot tell whom to charge.

**Cost.** One optional call, two routes, and one more mark in the core for each credit from outside the pool. After a restore, offers to pooled accounts wait for the core's list, which the reference core makes by reading its whole table. Speed was not measured.
