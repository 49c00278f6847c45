# 1251. A last connector that withholds a lost payout keeps it, and no break shows that

- State: fixed
- Class: A
- Takes: a restore, and a hostile connector
- Found by: the attack on eras
- Tests: `TestAPayoutThatItsConnectorWithholdsIsABreak`, `TestTheSendersWalletListsAPaymentThatHasNotArrived`, `TestAPaymentThatIsChargedLateIsCheckedToo`, `TestAWalletThatMissesARestoreChecksItAfterTheNext`, `TestAConnectorCannotEndTheBreakOfAPayoutThatItWithholds`

**How it shows.** The receiver's ledger is restored. The last connector reports that it has finished, and does not pay again. The sender is charged, the receiver has nothing, and the ledger lists no break.

**Cause.** Only connectors are asked. Each hop but the last has a connector as its payee, which lists what it lacks. The last has a customer, whose ledger has forgotten it.

**The fix.** The restored ledger also asks the other ledgers' wallets, since a sender's wallet is the one honest party that knows the whole route. Each reads its paid orders since the window began,
probes their last hops, and lists an `undelivered` break for any that has not executed. Settling that pays the receiver. It also shows a hop that is put back for less or to another,
and a first connector that keeps a payment whose later hops are all lost.

- **The wallets are asked after the connectors, and nothing waits for them.** No key is at stake, and a dead foreign wallet must not keep a ledger shut. `Finished` stays the connectors' own, since two restored ledgers would otherwise wait for each other.
  So each wallet has its own `Since`, which a second restore keeps if the wallet had not finished.
- **A wallet finishes only when nobody can still be charged:** it has no payment under way from before the era, and its own ledger is not reconciling. To watch its stream for late charges instead would miss those that come while it is down.
- **A payer cannot end the break.** Its own blocked `Reinstate` takes the break's place, and used to be dropped once it could never go through. If its payee is a customer, it now becomes `undelivered` again.

**What is left.** A payment whose sender's ledger has lost it too, and whose every connector keeps quiet, has charged nobody, and is gone like one with no hop left.
A break rests on the wallet's word, so `settle --all` passes it over. `lab/models/reconcile.pml` does not have the wallets' check, which moves no money by itself.
