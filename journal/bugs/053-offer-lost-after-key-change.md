# 53. A waiting offer is lost if its sender's wallet changes its key and the receiver's wallet then restarts

- State: open
- Class: B
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAnOfferOutlivesItsOriginsKeyChangeAndARestart`, `TestAnOfferOutlastsAKeyChangeAndARestart`

**Seen at ccfae1d** (real processes): "accepting the atomic offer, 17s before its deadline: not_found"; processes 2 of 2 runs, 50 s; simulator 1 of 1, 0.3 s. Either event alone passes.

**How it shows.** An offer waits for its customer. The sender's wallet makes a routine change of key, the grace ends, and the receiver's wallet restarts. The offer is gone, and an accept gets `not_found`. An atomic payment stays locked until its deadline, and a universal one is handed back.

**Promise broken.** guides/keys.md: "Do this at any time, under load … payments under way carry on."

**Cause.** A restarted wallet reads its held escrows as if they were new. `invitationIn` (`receive.go`) requires the letter's key to be current at `r.now`, and not when the escrow was made. The grace is a minute, and a deadline can be an hour away.

**A way to fix it.** Judge the grant's end at `e.PreparedAt`, which our own ledger stamps. Tried in a rough trial: both tests and the simulator's pass. After a revocation a restart still drops the offer. That is the safe side, but promise 10 should say so.
