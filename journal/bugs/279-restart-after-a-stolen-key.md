# 279. Waiting offers are lost at a restart if their sender's wallet has since reported its key stolen

- State: open
- Class: B
- Takes: an ordinary fault
- Found by: a tester of the fix of bug 53
- Tests: `TestARestartDoesNotDecideAnOfferUnderAStolenKey`

**How it shows.** Offers wait for their customers, and the sender's wallet changes its key with `--stolen`. They stay listed, and are paid if they are accepted. But if the receiver's wallet restarts first, every accept gets `not_found`. On real processes 20 universal payments were offered again under new IDs, and 20 atomic ones stayed pending with their money locked, in 2 runs of 2. In the simulator the atomic payment is paid without the restart, and refunded with it. No money is lost.

**Promise broken.** guides/keys.md: "Payments under way still settle". A restart may cost time, but never a right answer.

**Cause.** `invitationIn` (`receive/receive.go`) refuses a revoked key, but only for an escrow that is read afresh, and a restarted wallet reads them all afresh. It is what remains of bug 53.

**Why it is open.** No fix was tried. A restarted wallet cannot tell an offer that it showed before the revocation from one that the thief made afterwards, and to take both would let a thief name the sender.
Either the ledger must record that an offer was shown, or a running wallet must decline such offers when it hears of the revocation, without contradicting an acceptance that has already left.
