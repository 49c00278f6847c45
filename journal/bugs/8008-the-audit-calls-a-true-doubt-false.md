# 8008. The simulator's audit reports a true doubt as a breach

- State: fixed
- Class: E
- Takes: two restores in the simulator, of which the second loses a hop that a connector has just shown to its origin
- Found by: a run of the slow tests
- Tests: `TestTwoRestoresPutEveryHopBackThoughTheHorizonIsShort`

**How it shows.** Seed 277 fails with "the breaks equal the accounts". B is restored, and the connector shows B's wallet a universal hop that is held on A. A is restored before it can answer the wallet's probe, and loses that hop. B lists the first hop as `in_doubt`, which holds its key.

**Cause.** That break is right, since the hop may have executed in the time that A lost. The audit allowed a doubt only if some hop was left, or had been seen refunded.

**The fix** is to the audit. It also allows a break that holds a key if two ledgers were restored, its payment was replayed with no proof, and no hop of it is left anywhere. Such a break excuses no unpaid hop.

**A review.** The doubt is true, as a second, separate trace of seed 277 also found. The audit now allows one case more and loses no other check: the break still excuses no unpaid hop, and may be paid at most once.
It was looser than it need be in one way. Any replay counted, even one after the last restore, whose hop no restore could then lose. Now only a replay from before the last restore does.
