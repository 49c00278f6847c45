# 351. When a committee's disks are at their floor, dust on a ledger can keep that ledger's other verdicts waiting for the operators

- State: open
- Class: D
- Takes: a hostile member
- Found by: a developer of the notary
- Tests: `TestDustOnALedgerDoesNotUseUpItsRationAtTheFloor`

**How it shows.** This is what remains of [bug 350](350-full-disk-strands-money.md). A committee is closed for want of space, and its operators do nothing until a member has used up its margin too.
One of a ledger's customers has parked more atomic escrows than the ledger's share of the ration, which is at most 131,072 on disks of 8 GiB or more. They fall due before an honest escrow does.
In the unit test, 0 of 50 honest refunds were then decided. The money is not lost, and no node stops: the verdicts come once the disks have space.
A wallet's share can be used up likewise, by withdrawals of made-up payments. Its customers' acceptances are then ignored, and those payments are refunded though they were signed in time. That has no test.

**Promise broken.** promises.md 6: every escrow settles.

**Cause.** A notary cannot tell a ledger's dust from its other escrows, or either from a lying ledger's inventions. It must bound them all, or its disk fills.

**What was tried.** The ration begins only at the floor, so that the margin serves first. Reserving space for what each ledger says it holds was rejected, since one lying ledger could then close every committee.

**A way to fix it.** Tell each ledger its share, and have it divide that among its payers as it does its open questions.
