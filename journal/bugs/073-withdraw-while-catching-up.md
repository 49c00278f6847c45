# 73. A sender can take back a standing offer while the receiver's wallet is still reading its older escrows

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestASenderCannotWithdrawAnOfferFromAWalletThatIsCatchingUp`, `TestAnEscrowFromBeforeTheStreamWasLiveIsNotBarredYet`

**Seen at ccfae1d** (unit test): "the wallet signed a decline for a standing offer: true. Its customer's accept gets: not_found"; 1 of 1 run, 0.01 s. The other order passes.

**How it showed.** A wallet restarts with more held escrows than its stream shows at once. A `Withdraw` comes for one that it offered before, and has yet to read again. It bars and declines the payment, which its customer can then no longer accept. Every hop is refunded.

**Promise broken.** wallet.md: a sender can withdraw a payment only until it is offered, and an offer "outlasts the wallet's disk".

**Cause.** `Receiver.withdraw` (`receive.go`) takes "no such offer in memory" for "it has not arrived" as soon as the stream is live (`rebuilt`). That holds only after `seenAll`, which `Decide` does wait for.

**The fix.** Until it has seen every held escrow, a wallet ignores a withdrawal of a payment that it does not know. It does the same for an escrow that it was shown before its stream was live, since a deposed leader may have shown that without its consents. Senders repeat their withdrawals.

**What it costs.** After a restart, an honest withdrawal waits until the wallet has read all the held escrows. Not measured.

**The tests.** Both fail without the fix, and pass with it.
