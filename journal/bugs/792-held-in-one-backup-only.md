# 792. If both ledgers are restored, and only the incoming escrow survives, the connector keeps the money

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a tester of the operator's tools
- Tests: `TestAnEscrowThatIsHeldInOneBackupOnlyIsPassedOn`, `TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore`

**The fix.** The ledger keeps an executed escrow's route, and the connector reinstates its payout once its incoming escrow has executed. If the incoming ledger is restored next, that hop is put back in turn, which removes the reason for which the first fix was undone. See [reconciling](../reconciling.md). The rest of this page is from before it.

**A fix was built, and undone, because it made honest connectors lose money.** What is left of it is a log of the payouts that are gone.

**How it shows.** An escrow is held in the backup of the sender's ledger, and the receiver's backup is from before the onward one. The receiver accepts, and both ledgers are restored.
The old verdict executes the sender's escrow, and the sender may first be told `paid` only then. The receiver has nothing, and the connector keeps the money.
[Bug 830](830-lost-payout-not-made-again.md) is the likelier case, in which only the receiver's ledger is restored or the deadline has passed.

**Promises broken.** P1, P6 and P17.

**Cause.** A connector makes a lost payout again only while the incoming escrow is held. Once that has executed it forgets the forward, and the ledger drops the letter.

**What was built.** The connector remembered its latest payouts with their letters. It filled a lost one's slot again, before the deadline, if the incoming escrow had executed and had come through a setback of its own ledger.
On real processes that took the senders who were charged for nothing from 4, 3 and 2 of 18 to none, in three set-ups. Under load, one run without it left 27, and twelve runs with it left from 0 to 5 each.

**Why it failed.**

| Bug | What paying again did |
|---|---|
| [831](831-restart-taken-for-a-restore.md) | A restart passed for the incoming ledger's restore. When the real one came, the connector had lost all 8 payouts, where the last release lost none. |
| [832](832-payout-made-again-drains-the-pool.md) | Other customers were refused as `over_limit` for over 90 s. |
| [835](835-false-loss-at-the-next-connector.md) | The next connector reported losses that it did not have, and in one order of restores it kept the money itself. |

Bug 832 had a small repair in sight. Bug 831 could be narrowed by counting only a restore that is certain, but no setback proves that another will not follow, and a payout made on its word is then the connector's loss, against P2.
Bug 835 needs each later connector to reopen what it has written off. The gain was confined to two restores that both come within one payment's deadline, so we judged the fix worse than the bug.

**What is kept.** A connector remembers its latest payouts on each ledger, without their letters (`connector/payouts.go`). After a setback it waits until each can no longer be made ([bug 833](833-log-has-an-operator-pay-twice.md)), and reads its slot.
If the payout is gone and the incoming escrow has executed, it logs the payee and the amount, for [its operator to pay by hand](../../docs/guides/connector.md#when-things-go-wrong). That sends no command to any ledger, and is not a fix.

**What that costs.** Up to 4,096 payouts for each ledger stay in memory, and up to 8,192 more while they are in doubt: by estimate 1 to 3 MB. A setback takes one read for each, and a second for each that is missing. No format changes. The effect on throughput was not measured.
