# 5271. A receiver's search denies a payment that it has accepted, until that ends

- State: fixed
- Class: B
- Takes: any delay between an answer and its verdict
- Found by: an independent trial (G27)
- Tests: `TestAReceiverFindsAPaymentBetweenItsAnswerAndItsEnd`

**How it showed.** With two notaries paused, the receiver's provider got `not_found` for an ID that it had found a moment before, and found again once it was paid.

**Cause.** The search knew of offers that await an answer, and of payments that have ended, and of nothing between.

**The fix.** It finds every offer whose escrow is held, unless that is forged or withdrawn, and shows one that awaits no answer as `pending`. It first asks the ledger for the payment's record, so it cannot say `pending` after another read has said `paid`.

**Cost.** One read of the ledger for each such search.

**Why our checks missed it.** `lab/life` searches only between chapters, when nothing is under way.
