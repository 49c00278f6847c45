# 2802. A receiver that was told `paid` is not paid after a restore, if only its sender's wallet had been upgraded

- State: open
- Class: A
- Takes: the loss of the receiver's ledger within moments of a universal payment, while that ledger or its wallet has the release before and the sender's wallet has this one
- Found by: an independent trial
- Tests: `TestAReceiverKeepsAPaymentThoughOnlyItsSendersWalletIsUpgraded`

**How it shows.** [Bug 1004](1004-paid-before-the-signature-had-left.md) comes back. The test takes the ledger's proof out of each `Signed`, as the release before sends it.
By reading, the same happens with any sender if the receiver's wallet is upgraded before its ledger.

**Cause.** Since [bug 2403](2403-paid-on-a-bare-signature.md) an origin claims only with that proof, which an earlier ledger does not give and an earlier wallet does not pass on.

**Why it is open.** What an honest wallet of the earlier release sends is, byte for byte, what the cheat of bug 2403 sends, and a cheat can pass for any release. Only the last ledger could tell them apart, and it is silent.
So an origin that mends this would also charge its sender for a declined payment whenever that ledger was out of reach.

It ends with the upgrade. A connector that sets `atomic_only` until then carries no such payment.
