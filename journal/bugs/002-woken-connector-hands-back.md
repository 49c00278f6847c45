# 2. A paused connector that wakes hands back an escrow that its replacement has forwarded, and loses it

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAConnectorThatWakesHandsBackNothingThatItsSuccessorHasForwarded`, `TestAMemberRobsAConnectorWhoseOldProcessWakes`

**How it showed.** A connector froze, and was started on a spare machine, which forwarded a universal payment. The old process woke and handed the incoming escrow back, so the connector paid and was not paid. It was enough that the spare had one more pair, or that the sender dropped its letter key. On real processes "H gained 30000000 cents of honest C's money".

**Cause.** For an escrow whose letter it could not follow, a process reasoned "it is new, so we have not forwarded it". That is true only of that process. It voided the onward slot on the *incoming* ledger, and took that for the right to hand back. The filled slot was on another ledger.

**The fix.** Only the slot on the ledger that the letter names decides an incoming escrow: the first of [the connector's invariants](../../docs/protocol.md#a-connectors-invariants). The connector still voids on the incoming ledger and tells the origin why, but hands nothing back. Forwarding and handing back both assert the rule.

**What it costs.** A universal payment whose letter cannot be read, or names a ledger that the connector does not use, now waits for its expiry and is not tried again. That includes an honest sender whose new letter key has not yet reached the connector. No format changes.

**The tests.** Both failed without the fix and pass with it; the second is the case that first showed it, on real processes. The simulator now checks every hand-back, in every seed. `TestAnEscrowThatWeMayHaveHandedBackIsNeverForwarded` and the stories `cheats` and `framing` expected the hand-back, and now expect the wait.
