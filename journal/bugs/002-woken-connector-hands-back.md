# 2. A paused connector that wakes hands back an escrow that its replacement has forwarded, and loses it

- State: open
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAConnectorThatWakesHandsBackNothingThatItsSuccessorHasForwarded`, `TestAMemberRobsAConnectorWhoseOldProcessWakes`

**Seen at ccfae1d** (real processes): "H gained 30000000 cents of honest C's money", 2 of 2 runs, 37 s. Simulator: "c has lost 30000", 1 of 1, 0.3 s. Controls pass.

**How it shows.** A connector freezes, and is started on a spare machine, which forwards a universal payment. The old process wakes, and hands the incoming escrow back. It is enough that the spare has one more pair; or the sender can drop its letter key.

**Promise broken.** promises.md 2, "never loses money"; pauses are "within those assumptions". No document forbids a second process.

**Cause.** `incomingChanged` (forward.go), case `to == nil`: "It is new, so we have not forwarded it". That is true only of this process. It voids the slot on the *incoming* ledger, and `outgoingChanged` hands back. The filled slot is on another ledger.

**A way to fix it.** Hand back only when the closed slot is on the ledger that the opened letter names: `f.to.ledger.Ledger.ID == f.leg.Out.Ledger`. Tried: both tests pass, and so does the one for an escrow shown twice. The price: a universal payment with a bad letter or an unknown ledger waits for its expiry, and is not retried. `TestAnEscrowThatWeMayHaveHandedBackIsNeverForwarded` and the stories `cheats` and `framing` expect otherwise, and must change.
