# 772. A wallet's old disk forgets an acceptance, and a bill is paid twice

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: a tester of the promises
- Tests: `TestAnOldDiskDoesNotOverpayABill`, `TestOffersFromBeforeARestartStillFillTheirBill`

**How it showed.** A bill of 100 had two open offers of 100. Its holder accepted one, and the wallet came back with an old disk before the verdict. The holder's acceptance of the other got 200, and the bill received 200.

**Promise broken.** Bills are not overpaid (P36).

**Cause.** `takeRoom` kept the room that an acceptance takes only on the wallet's disk.

**The fix.** Any offer that was open when the wallet started may have been signed for, and the ledger has them all. We call those to the same bill an offer's *rivals* (`openpayments/rivals.go`).
An offer is accepted only if it would fit even were all its rivals paid. Otherwise the wallet declines as many rivals as it must, and the offer waits until the ledger shows their ends. It is then accepted if they were refunded, and declined if they took its room.
We did not write each acceptance on the ledger, which would add a commit to every payment of a bill, and make it wait for a starved core.

**What it costs.** Nothing for a bill that was made since the start, or that has no amount. For the others, an account's first acceptance after a start waits for its list of offers to be whole, and for one read of history.
Where offers from before a restart compete for room, the winner waits for the losers' refunds. If that takes over a second, the holder's acceptance gets 503 and must be repeated.
After an old disk, a rival that is declined may be one that was accepted before. It is then paid or refunded, as its committee or its ledger finds. No format changes. Speed was not measured.

**What it does not cover.** By reading, an offer that the disk has as accepted is signed for again without this check. That matters only if the disk was copied during an acceptance that the wallet then refused, and the room went to another offer, and both are still open.

**The tests.** The first failed without the fix, where both offers were accepted, and passes with it. The second guards plain restarts. On real processes, with two of four notaries paused, the second acceptance now gets 503, and the bill receives 100.
