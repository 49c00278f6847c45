# 792. If both ledgers are restored, and only the incoming escrow survives, the connector keeps the money and logs nothing

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a tester of the operator's tools
- Tests: `TestAPayoutThatARestoreHasLostIsMadeAgainIfWeArePaidForIt`, `TestAPayoutIsMadeAgainOnceWhicheverLedgerIsRestoredFirst`, `TestALostPayoutThatCannotBeMadeAgainIsReportedOnce`, `TestARefusalDoesNotCostALostPayoutItsSlot`, `TestAPayoutThatStandsOrThatNobodyHasPaidForIsLeftBe`, `TestOnlyTheLatestPayoutsAreRemembered`

**This is fixed only if both restores come after the incoming escrow and before the payment's deadline, the connector keeps running, and the ledger takes the payout again.** The rest is [bug 830](830-lost-payout-not-made-again.md), which is open, and is the likelier case.

**How it showed.** An escrow is held in the backup of the sender's ledger, and the receiver's backup is from before the onward one. The receiver accepts, and both ledgers are restored.
The old verdict executes the sender's escrow, and the sender may first be told `paid` only then. The receiver has nothing, and the connector keeps the money without a line in its log.

**Promises broken.** P1, P6 and P17.

**Cause.** A connector made a lost payout again only while the incoming escrow was held. Once that had executed it forgot the forward, and the ledger dropped the letter.

**The fix.** A connector remembers its latest payouts on each ledger, with their letters (`connector/payouts.go`). After a setback it reads their slots, and asks the incoming ledger about each that is missing.
If that escrow has executed, and has come through a setback of its own ledger, the connector fills the slot again. A slot is filled once, so this cannot pay twice.
It does not judge the payment anew, since a ledger that has just been restored may count as slow, and a refusal would void the slot. Any other missing payout for which it has been paid is logged, with the payee and the amount.
Under load, a forward that was taken up again with its incoming escrow still held was often refused as `ledger_slow`, and now and then the old verdict paid for it all the same. An atomic one that is refused, for any reason, now leaves its slot empty for that case.

**What it costs.** Up to 4,096 payouts for each ledger stay in memory: by estimate some 5 MB, and 45 MB with the longest routes. A setback takes one read for each, and a second for each that is missing.
If the incoming ledger is then restored once more, from before the escrow, the connector loses that payout as it would any other. A restart of that ledger within ten minutes of an earlier restore counts as a setback too.
If the outgoing ledger is restored first, the log also names payouts that the second restore then takes back or has made again. No format changes. The effect on throughput was not measured.

**The tests.** All fail without the fix but the fifth, which checks that it does not pay too readily, and the last, which checks the bound.
On real processes, 18 orders of both modes were accepted at different moments, with A as the sender's ledger. Each cell is one run, and counts the senders that were charged while their receivers got nothing. No receiver was paid twice, and the connector's losses were the same.

| Backed up first | Down while some accept | Restored | Before | Now |
|---|---|---|---|---|
| B | A | A, then B | 4 | 0 |
| B | A | B, then A | 3 | 0 |
| B | B | B, then A | 2 | 0 |
| A | B | A, then B | 0 | 0 |
| A | B | B alone | 3 | 3, each logged |

Under load, with three replicas and both ledgers restored together, one run without the fix left 27 such senders. Twelve runs with the fix, eight of them before its last change, each made dozens of payouts again.
Eight left none, and the others 1, 2, 3 and 5, all logged. The two that we traced had been barred, which is among the cases of bug 830.
