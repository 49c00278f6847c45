# 8000. One silent sender's wallet keeps all of a receiving wallet's webhooks 3 s late

- State: fixed
- Class: E
- Takes: a wallet that keeps sending universal payments, and never says that it has saved their signatures
- Found by: a review of the fix for 2684
- Tests: `TestAnOutcomeThatIsHeldUpDelaysNoOther`

**How it shows.** Every outcome's webhook comes up to 3 s late, whoever sent the payment, for as long as that wallet pays a trifle every few seconds. It was never released.

**Cause.** Since [2684](2684-a-spare-signature-is-lost-too.md), the news of a universal payment waits for its origin, and holds the wallet's place in the history meanwhile. Webhooks took only the outcomes before that place.

**The fix.** Webhooks may come in any order, so an outcome is now posted as soon as the wallet has it. Only its own position is struck off as delivered. The positions before it stay owed until its turn comes, so a crash loses none.

**Not chosen.** We could have stopped waiting for an origin that had let a wait run out. A hostile one would answer just in time, and a slow honest one would lose its protection.

**What still waits.** A bank's postings and Open Payments' counts each keep one cursor, and so still follow the ledger's order, [up to 3 s behind](../keeping-a-signature.md#choices).

**Cost.** The rows have one more span for each outcome that is delivered before its turn, until then.
