# 52. A receiver's statement loses its payers, memos and IDs when the sender's wallet drops an old key or leaves

- State: open
- Class: B
- Takes: plain use
- Found by: the opening review
- Tests: `TestAReceiversHistoryDoesNotChange`, `TestAReceiversRecordOutlastsTheSendersWalletsEntry`, `TestAReceiversStatementOutlastsTheSendersKeyChanges`, `TestBooksOutliveTheKeysOfWallets`

**Seen at ccfae1d** (real processes): "the event was payment 762f2c18 from A:1, "invoice 4711". Replayed, it is payment ed74e15f from B:C, """; 5 of 5 runs of the four tests, 0.2 to 22 s. The controls pass.

**How it shows.** The sender's wallet changes its key 16 times, leaves a grant out of its entry, or is expelled. Old incoming payments turn into transfers from the connector, under other IDs and with no memo. Refunded ones vanish. If the receiver's own wallet does it, credits from its other customers vanish too.
Webhooks that start again after a lost or damaged `webhooks.json` post such a payment as `transfer.paid` under a new ID, so an endpoint counts it twice (5 runs of 5, on real processes).

**Promise broken.** guides/keys.md: a node keeps old keys "to read its history". No document says that a record can change.

**Cause.** History opens each letter again. `invitationIn` (`receive.go`) needs the origin to be a member now, and `OpenFrom` tries only its latest entry's grants, which `Draft.Sign` cuts to 32. `Wallet.ends` (`read.go`) then takes the escrow for a plain transfer, or skips it.

**A way to fix it.** Open settled escrows with every letter key ever seen for the origin. If none fits, still show the credit under the payment's ID. Tried, in memory only, in a rough trial: all four tests pass. To outlast a lost disk, the ledger must keep the writer's key with the escrow.
