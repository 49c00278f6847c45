# 3. An escrow that a resumed stream shows again is both handed back and forwarded, at the connector's cost

- State: fixed
- Class: A
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAnEscrowThatIsShownTwiceIsNotBothHandedBackAndForwarded`

**How it showed.** A wallet sealed a letter with its next key. The connector could not read it, and queued a hand-back behind the wallet's dust. The wallet published the key, a resumed stream showed the escrow again, and the connector forwarded it. The hand-back committed too, and the connector lost 30,000.

**Cause.** As in [bug 2](002-woken-connector-hands-back.md), the hand-back rested on a slot voided on the incoming ledger. A stream that resumes before it is complete repeats escrows. The connector took the repeat for new, and forwarded it without reading that slot.

**The fix.** That of bug 2. Both the forward and the hand-back now go through one slot, so it no longer matters how often an escrow is shown. Streams still repeat escrows.

**What it costs.** A universal payment whose letter cannot be read, or names a ledger that the connector does not use, now waits for its expiry and is not tried again. That includes an honest sender whose new letter key has not yet reached the connector. No format changes.

**The tests.** The test is the case that first showed it, in the simulator. It failed without the fix, and passes with it.
