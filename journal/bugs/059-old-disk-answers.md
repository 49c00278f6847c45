# 59. On an old disk, Open Payments says that a paid bill is unpaid, and a paid payment pending, until it catches up

- State: open
- Class: B
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestOpenPaymentsOnAnOldDiskCatchesUpBeforeItAnswers`

**Seen at ccfae1d** (real nodes in one process): "the merchant was told that its bill is paid in full, and is now told completed=false, with 0 received" in 8 of 8 runs; "the sender was told paid, and is now told pending" in 3 of 8; 0.8 s each.

**How it shows.** A wallet comes back on an old disk while its ledger is still down. It answers 200 with a bill's old state. The sender's wallet likewise shows a paid payment as `pending` for a moment. Both come right by themselves.

**Promise broken.** Promise 8: a node "catches up before it votes or answers". Promise 7: a final answer "never changes, even if the wallet loses its disk".

**Cause.** `api.Run` holds back only the loops until the core is serving. The handlers read the store at once, before `receive` (`incoming.go`) has counted the ledger's history. On the sender's side, `catchUp` restores a payment from its act as `pending`, and `getOutgoing` answers before `pursue` has read the outcome.

**A way to fix it.** Answer 503 until `receive` has once reached the ledger's present. Tried: that mends the merchant's half only. For the sender's half, have reads of a pending outgoing payment ask `wallet.Payment` first; not tried. Lists need the same.
