# 562. A connector that runs on through a ledger's restore does not claim what the restore has put back in escrow

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a developer of the ledger
- Tests: `TestAClaimThatARestoreHasLostIsMadeAgain`, `TestAForwardIsRedoneIfARestoreHasLostOnlyItsOutgoingEscrow`, `TestAPrepareThatARestoreOvertookBringsItsCharterAgain`

**How it showed.** A backup had a universal escrow as held. The connector paid out for it and claimed it, and the ledger was restored before its expiry. The connector did not claim again, so the sender was refunded and the receiver kept the money. It logged no loss.
And if the outgoing ledger lost an escrow, the connector went on waiting for it, and was blamed as `stalled`. Both showed on real processes, and neither if the connector was restarted. The guide asks for that, but a connector is another firm's.

**Cause.** A stream resumes after a cursor, and no change says that an escrow is held again, or gone.

**The fix.** A connector or standby whose stream goes back, or skips over 2²⁴ cursors, has that ledger show its held escrows again, and treats them as at a start (`ledgerclient/setback.go`).
A forward whose outgoing escrow is not shown is made again (`connector/restored.go`). If its incoming escrow may be gone too, the slot was voided instead, which caused [bug 790](790-slot-voided-after-a-restore.md).
A `Prepare` that is repeated to a ledger which has lost its charter now brings that again.

**What it costs.** The connector offers no room on that ledger until the stream is live again. That also follows [a vouch](530-replaced-majority-reuses-cursors.md), and a ledger that lies can cause it every 10 s. No format changes.

**What it missed.** A tester found several ways round this fix. See [bug 650](650-standby-remembers-a-lost-escrow.md), which has the rule that replaced it, and bugs 651 to 656.

**What no fix can save.** If the restore loses an incoming escrow whose offer is then accepted, the connector pays out and has nothing to claim. One that has run on logs that as lost money, which is true.

**The tests.** Each fails without its part of the fix. On real processes we restored either ledger, in either mode, with the escrow put back or lost. All eight cases now end as they do with a restarted connector (one run each).
