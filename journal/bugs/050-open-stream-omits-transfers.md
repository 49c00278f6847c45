# 50. An open stream of events never tells of a plain transfer or an issue, though a resumed one does

- State: open
- Class: B
- Takes: plain use
- Found by: the opening review
- Tests: `TestAnOpenStreamTellsOfATransferAsAResumedOneDoes`

**Seen at ccfae1d** (real processes): "both streams began at cursor 0. The one that was open tells of 100 cents paid to kenya:2, and the one opened afterwards of 50100"; 1 of 1 run, 0.2 s.

**How it shows.** The operator issues money to an account while a stream is open. That stream says nothing, and the next payment moves its cursor past the issue. A stream opened later from the same cursor shows it as `paid`. So an application's books depend on when it happened to reconnect.

**Promise broken.** openapi.yaml, `/v1/events`: "the payments that ended after the cursor". History, statements and webhooks all count a transfer as one.

**Cause.** `Wallet.changed` (`wallet/wallet.go`) hands each escrow to the sender and the receiver, which announce only their own payments. The third case, a plain transfer, exists only in `Wallet.ends` (`read.go`), which reads history. Webhooks work round it by polling.

**A way to fix it.** In `changed`, announce what `ends` gives for such an escrow, once for each of its two accounts that is a customer's, as `History` does. Not tried. Check that the wallet's watch is sent those escrows.
