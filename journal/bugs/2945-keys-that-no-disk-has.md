# 2945. An old key pays again if an earlier release lost it from every copy, and no archive has it

- State: open
- Class: A
- Takes: bug 2316 under an earlier release, and then the loss of every sound data folder and archive
- Found by: a review
- Tests: `TestAnOldKeyDoesNotPayAgainThoughNoDiskHasIt`

**How it shows.** It remains of [2794](2794-only-a-bad-copy-is-left.md), whose fix needs a volume that a sound replica wrote. The bad copy's own volumes lack those records. The test spoils a copy by hand.

**Promise broken.** 7.

**Why no fix exists.** Take two runs that differ only in the key of an early payment, K in one and K2 in the other. After the loss their disks are the same, but for sums that name no key.
An order under K must be refused in the first and paid in the second, and the ledger must answer both alike. So the only safe rule refuses, for good, every key that carries no time.
With the first volumes away, a sound ledger whose early keys all carried a time also has such a disk, so that rule would stop sound ledgers too.

**An independent review.** The two runs show that the keys cannot be recovered, but not that a second payment is unavoidable. The last step holds only while the first volumes are away.
If the bad copy's own are there, the count of [2554](2554-a-bad-copy-from-before-the-upgrade.md) should show that their beginning is missing, and only that ledger need refuse undated keys. That costs availability, and has not been tried.
By reading, a key that a volume does have also pays again until the search of 2794 has reached it: before the switch to 4.2, and while that volume is away. No test repeats a key in that time.
