# 372. When a committee's disks are at their floor, one customer's dust can have its wallet's other acceptances ignored

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: a developer of the notary
- Tests: `TestDustDoesNotUseUpAWalletsRationAtTheFloor`, `TestAWalletIsToldWhatIsLeftOfItsRation`

**How it showed.** This was what remained of [bug 351](351-dust-uses-up-a-ration.md). A committee is closed for want of space, and a member is below its floor. A customer has more parked dust accepted or withdrawn than its wallet's share of the ration.
Another customer's acceptance was then ignored, and its payment was refunded at the deadline. No money was lost or stranded.

**Promise broken.** A payment that is accepted in time executes.

**Cause.** A notary cannot tell a wallet's customers apart, and the wallet did not know of the ration.

**The fix.** Notaries tell each wallet what is left of its share, as they tell ledgers. The wallet goes by the (f+1)-th smallest figure, divides it by origin and sender, and withholds the answers of a sender that has had its part (`receive/ration.go`).
It sends them if the shortage ends in time. Meanwhile the front end sends no acceptance to that committee by itself.

**What it costs.** At the floor one sender gets at most a fifth of the receiving wallet's share, even if it is honest and alone. Its other payments are refunded at their deadlines.
The division has the limits of any other here: some hundreds of senders can use up their origin's part together, and a wallet that restarts divides what is left afresh. `Shortage` now goes to wallets too.

**The tests.** The first was a test of the notaries, with a wallet that answered blindly, which no fix could have passed. It now has the wallet's real receiver and a scripted notary, with the same dust and share, and fails without the fix.
The second has real notaries, and checks that the figure is exact. The case was not run on real processes.
