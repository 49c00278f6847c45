# 53. A waiting offer is lost if its sender's wallet changes its key and the receiver's wallet then restarts

- State: fixed
- Class: B
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAnOfferOutlivesItsOriginsKeyChangeAndARestart`, `TestAnOfferOutlastsAKeyChangeAndARestart`

**Seen at ccfae1d** (real processes): "accepting the atomic offer, 17s before its deadline: not_found"; processes 2 of 2 runs, 50 s; simulator 1 of 1, 0.3 s. Either event alone passes.

**How it showed.** An offer waits for its customer. The sender's wallet makes a routine change of key, the grace ends, and the receiver's wallet restarts. The offer is gone, and an accept gets `not_found`. An atomic payment stays locked until its deadline, and a universal one is handed back.

**Promise broken.** guides/keys.md: "Do this at any time, under load … payments under way carry on."

**Cause.** A restarted wallet reads its held escrows as if they were new. `invitationIn` (`receive.go`) requires the letter's key to be current at `r.now`, and not when the escrow was made. The grace is a minute, and a deadline can be an hour away.

**The fix.** `invitationIn` asks whether the letter's key was current when the escrow was prepared, by our own ledger's time. A key that has been revoked is refused whenever that was, so a restart still dropped the offers that came under a stolen key. That was [bug 279](279-restart-after-a-stolen-key.md).

**What it costs.** Nothing that we know of.

**The tests.** The simulator's test failed in both modes without the fix, and passes with it. The test on real processes passed 1 run of 1 with the fix.
