# 246. A completed Open Payments bill is paid again if the merchant accepts the offers that its stream shows

- State: fixed
- Class: B
- Takes: plain use
- Found by: a tester of the clients
- Tests: `TestAMerchantThatAcceptsEveryOfferIsNotPaidTwiceForABill`, `TestACustomerWhoChoseToBeAskedAnswersAStrangersBillItself`

**How it showed.** A merchant accepted each offer that its stream showed, as it must for its other payments. A bill that was already complete was paid again: 23 to 26 of 30 bills, in three runs with real processes.

**Cause.** A bill's offers are announced like any others, and a customer's accept went straight to the core. That nearly always beat the decline from Open Payments, which first reads the ledger.

**The fix.** An accept of an offer whose memo names a bill, alone or in a batch, goes through `openpayments.Server.Accept`. That takes room in the bill just as the wallet's own answer does. If there is none, the offer is declined, and the caller gets `key_reused`.

**What it costs.** Such an accept waits for a sync, and those in one batch at first waited one after another. That was bug 296, and this fix also brought bug 295.

**The tests.** Without the fix, one bill was paid in full 79 times in 100 tries. With it, once. The second test, written with the fix, accepts by a batch. A rerun with real processes overpaid 0 of 30 bills.
