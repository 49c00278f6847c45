# 50. An open stream of events never tells of a plain transfer or an issue, though a resumed one does

- State: fixed
- Class: B
- Takes: plain use
- Found by: the opening review
- Tests: `TestAnOpenStreamTellsOfATransferAsAResumedOneDoes`, `TestATransferGoesOnceToEachOfItsAccounts`

**Seen at ccfae1d** (real processes): "both streams began at cursor 0. The one that was open tells of 100 cents paid to kenya:2, and the one opened afterwards of 50100"; 1 of 1 run, 0.2 s.

**How it showed.** The operator issues money to an account while a stream is open. That stream says nothing, and the next payment moves its cursor past the issue. A stream opened later from the same cursor shows it as `paid`. So an application's books depend on when it happened to reconnect.

**Promise broken.** openapi.yaml, `/v1/events`: "the payments that ended after the cursor". History, statements and webhooks all count a transfer as one.

**Cause.** `Wallet.changed` (`wallet/wallet.go`) hands each escrow to the sender and the receiver, which announce only their own payments. The third case, a plain transfer, exists only in `Wallet.ends` (`read.go`), which reads history. Webhooks work round it by polling.

**The fix.** `Wallet.changed` announces an executed escrow that is neither the sender's nor the receiver's, with the same function that history uses. The feed gives it to the provider and to each of its two accounts, and marks it as incoming by the same rule as history.

**What it costs.** The note or the letter of each executed escrow is read once more. Not measured.

**The tests.** The first test failed without the fix, with 100 cents against 50,100, and passes with it, on real processes. The second is about the streams of single customers.
