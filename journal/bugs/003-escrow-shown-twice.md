# 3. An escrow that a resumed stream shows again is both handed back and forwarded, at the connector's cost

- State: open
- Class: A
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAnEscrowThatIsShownTwiceIsNotBothHandedBackAndForwarded`

**Seen at ccfae1d** (simulator): "c holds 30,000 on B for the thief, and its own escrow on A is refunded, 4m59s before its expiry", then the audit's loss; 1 of 1, 7 s. The control passes.

**How it shows.** A wallet parks dust, and seals a letter with its *next* key. The connector cannot read it, and queues a hand-back behind the dust. The wallet publishes the key. The link ends twice, the escrow is shown again, and the connector forwards it. The hand-back commits too. It needs a restart and two well-timed resets, so it is hard to stage.

**Promise broken.** promises.md 2. Nothing is late.

**Cause.** A stream that is not yet `Complete` resumes with `Held`, which repeats escrows that `ahead.sift` has forgotten. `changed` (account.go) sets `a.older` only once, so `venue.old` calls the repeat new. `outgoingChanged` dropped the forward when it *queued* the hand-back. A new escrow is forwarded without `trace`, so the void on the incoming ledger, which should stop this, is never read.

**A way to fix it.** Hand back only when the closed slot is on the ledger that the opened letter names, as for the woken connector. Tried: passes. Raising `a.older` on every `Changes` also passes, but mends only this path.
