# 830. A connector keeps the money for a payout that a restore has lost, if only that ledger is restored or the deadline has passed

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a developer of the connector
- Tests: `TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore`, `TestLedgersReconcileUnderLoad`

**The fix.** `Reinstate` takes a proven payout past its deadline, over a bar or a void, and the connector finds it by reading its ledgers. If the incoming ledger is restored later, that hop is put back too, or is a break for its operator to pay. See [reconciling](../reconciling.md). The rest of this page is from before it.

**How it shows.** This is the wider case of [bug 792](792-held-in-one-backup-only.md). The receiver's ledger is restored from before a payout, and the sender stays charged. On real processes that happened to 3 orders of 18.
The connector logs such a payout, for [its operator to pay by hand](../../docs/guides/connector.md#when-things-go-wrong), but does not make it again.

**Promises broken.** P1, P6 and P17.

**What was tried.** The fix of bug 792 was the attempt, and has been undone. These cases were beyond it even so:

- **Only the outgoing ledger has been restored since the incoming escrow was prepared.** No rule of the connector's is right here. Take two runs that are alike until the deadline. In one the incoming ledger is never restored, so P1 needs the payout to be made, and a ledger takes it only until then.
  In the other that ledger is restored afterwards, from before the escrow. The payment would have vanished from both, and a payout made meanwhile is the connector's loss, against P2. It cannot tell the two apart, and we chose the rule that does not cost it money.
- **The deadline has passed,** as it will have for nearly all that a real restore loses. A ledger refuses an atomic escrow after its deadline, and a universal one after its expiry. The connector makes neither after the deadline.
  A plain transfer could stand in, but would be another payment, with no receipt, and would run the risk above.
- **The connector no longer remembers the payout,** because it has restarted, or has made 2,048 to 4,096 more on that ledger. The incoming ledger drops the letter when its escrow executes, so nothing says whom to pay.
  These are **not logged** either, though the log says so if the oldest that is remembered is missing. Nor is one whose deadline the connector does not run to see, or the oldest beyond 8,192 that are in doubt at once.
- **The receiver's wallet has barred the payment,** so the restored ledger refuses the payout as `withdrawn`. That is logged. It showed under load, mostly within 3 s of the deadline.
  We did not trace the bar. It is likely that the sender's restored wallet finds a hop missing, and withdraws a payment that already has its verdict.
- **The slot is spent, or a universal payout is not accepted a second time.** That is logged ([bug 834](834-held-payout-refunded-in-silence.md)). A slot is spent if its `Prepare` [is waiting at the incoming ledger's setback](652-prepare-for-a-lost-escrow.md), or if the forward is refused when it is taken up again.

**A way to narrow it.** The [takings](709-older-payments-taken-back.md) on disk could be checked against the outgoing ledger too, which would log a million payouts, and those of earlier runs. They do not name the payee, and it has not been built.
Only an operator can know that the incoming ledger will not be restored, so paying the rest needs a command of theirs.
