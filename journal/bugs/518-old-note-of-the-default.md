# 518. With an old disk, turning the default of `auto_accept` back on accepts an older offer that has no record

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a review of the known gaps
- Tests: `TestAnOldDiskDoesNotHaveTheDefaultCoverAnOfferThatHasNoRecord`, `TestAWalletWithNamedAccountsFindsTheDefaultsChanges`

**How it showed.** A provider turns the default off. An offer comes to an account that the wallet only watches, so it gets no record, and is left unanswered. The wallet starts with the default on, and a disk from before it was turned off. It signs for the offer.

**Promise broken.** Nobody is paid without accepting, or having chosen automatic acceptance for future offers.

**Cause.** The fix of [bug 483](483-default-and-offers-with-no-record.md) believes `default.json`, and a wallet cannot tell that its disk is old.

**The fix.** The wallet writes each change of its default on the ledger, before it shows any offer (`receive/default.go`). An offer from before the start that has no record waits for its customer if either `default.json` or the ledger says that the default was off when it came, or has been since.
The changes are in an account that every process finds whatever disk it has (`receive/anchor.go`).

A first fix dropped the file, and asked about every such offer. It caused [bug 550](550-restart-refunds-automatic-payments.md). The case in which the ledger lacks the change is [bug 551](551-default-off-and-nowhere-to-write.md), which is open.

**What it costs.** One voided slot for each change, and one at the first start if the default is off. The note is an ordinary record, which the last release reads.
Each start reads the changes one by one, and offers' records wait for that: one read if there are none. A wallet with only named accounts first reads a page of history and some balances.

**The tests.** Both fail without the fix, and pass with it. They run whole nodes in one process.
