# 372. When a committee's disks are at their floor, one customer's dust can have its wallet's other acceptances ignored

- State: open
- Class: E
- Takes: a hostile member
- Found by: a developer of the notary
- Tests: `TestDustDoesNotUseUpAWalletsRationAtTheFloor`

**How it shows.** This is what remains of [bug 351](351-dust-uses-up-a-ration.md). A committee is closed for want of space, and a member is below its floor. A customer has more parked dust accepted or withdrawn than its wallet's share of the ration.
Another customer's acceptance is then ignored, and its payment is refunded at the deadline. No money is lost or stranded.

**Promise broken.** A payment that is accepted in time executes.

**Cause.** A notary cannot tell a wallet's customers apart, and the wallet does not know of the ration.

**A way to fix it.** Not tried. Tell wallets their share, as ledgers are told, and have them divide it among their accounts.
