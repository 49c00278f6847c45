# 1581. A key with no readable stub may pay twice if a second ledger's backup holds the hop before its last payout

- State: fixed
- Class: A
- Takes: restores of the sender's ledger and of a middle one, under a universal payment with no readable stub
- Found by: a random search of single payments, 2 runs of 1,000
- Tests: `TestAKeyDoesNotPayAgainIfItsLastPayoutFollowsAFrozenHop`

**How it showed.** The receiver was paid, and the sender's ledger opened with no break. With a stub that its origin could not open, a repeat paid the receiver 200 for an order of 100. With no stub, the sender was told `deadline_passed`.

**Cause.** Under [bug 1259](1259-no-stub-and-no-break.md)'s rule, the last connector left the key to the payer of its incoming hop, which was frozen. That payer sends no stub for a frozen hop, so it never learned that the stub was unread.
Where there was no stub, the hop lapsed and the earlier ones expired, and their payers took their breaks back. The last connector did not look again.

**The fix.** A frozen hop on another ledger does not speak for an unread stub. And while the ledger is shut, a connector watches an incoming hop that it relies on until that settles.

**What is left.** The second rule needs the connector to look between its incoming hop's refund and the ledger's opening. One that is away until that hop expires has paid the receiver at its own cost, as it would with no restore.
