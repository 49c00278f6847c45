# 351. When a committee's disks are at their floor, dust on a ledger can keep that ledger's other verdicts waiting for the operators

- State: fixed
- Class: D
- Takes: a hostile member
- Found by: a developer of the notary
- Tests: `TestDustOnALedgerDoesNotUseUpItsRationAtTheFloor`, `TestALedgerIsToldWhatIsLeftOfItsRation`

**How it showed.** This was what remained of [bug 350](350-full-disk-strands-money.md). A committee is closed for want of space, and its operators do nothing until a member has used up its margin too.
One of a ledger's customers has parked more atomic escrows than the ledger's share of the ration, and they fall due before an honest escrow does. In a unit test, 0 of 50 honest refunds were then decided.

**Cause.** A notary cannot tell a ledger's dust from its other escrows, and must bound them all. The ledger can tell, but did not know that there was a bound.

**The fix.** Each `Shortage` tells a ledger's leader what is left of its share. The leader goes by the (f+1)-th smallest figure, so that liars can move it neither way beyond an honest one.
It divides the share by payer, origin and sender, and withholds the questions of a sender that has had its part (`ration.go`).

**What it costs.**

- At the floor one sender gets at most a tenth of its ledger's share, even if it is honest and alone. That is some 13,000 verdicts on disks of 8 GiB or more. Its other escrows, and the connectors' money in them, wait until there is space.
- While any question is withheld, the others may be asked up to 250 ms late.
- `Shortage` has two more fields. No release has had that message.

The division has the limits of any other here: some hundreds of accounts can use up their wallet's part together. A new leader starts afresh from what is left, and may open up to 8,192 questions before it is first told, which can be the whole share of a disk under 1 GiB.
A wallet's own share is [bug 372](372-dust-uses-up-a-wallets-ration.md).

**The tests.** The first was a test of the notaries, with a ledger that asked blindly, which no fix could have passed. It now has a real ledger and scripted notaries, with the same 2,048 pieces of dust and 50 honest escrows, and fails without the fix.
The second has real notaries, and checks that the figure is exact. The case was not run on real processes.
