# 1540. A stream shows a refused payment as executed, in place of the one that its slot holds

- State: fixed
- Class: B
- Takes: a `Prepare` that finds another escrow held in its slot, while the payer's stream has a backlog
- Found by: reading the code of briefs
- Tests: `TestARefusedPrepareIsNotShownInPlaceOfTheEscrowInItsSlot`

**How it showed.** The ledger held an escrow of 10, and refused one of 11 with other terms for the same slot. When the first executed, the payer's client showed the second as executed.
A wallet sends such a `Prepare` when an order is repeated after a crash, and a connector when a `Lock` has filled its slot. The test stops at the client, and does not show what either then does.

**Cause.** The escrow that a command finds is sent ahead of the backlog. It was named by that command's tag, as one that the command had made would be. So the client rebuilt it from the wrong request, and kept that for the settlement.

**The fix.** A tag names only what the book announces while it carries the command out. An escrow that is found goes whole. No release had the bug.
