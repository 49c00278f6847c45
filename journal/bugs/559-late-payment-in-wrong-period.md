# 559. A payment that is found after a restore is charged to the present period, though it was made in an earlier one

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestAPaymentThatIsFoundLateCountsInItsOwnPeriod`

**How it showed.** A grant pays 80 in one period and, after a restore with an old disk, 10 in the next. A newer backup is then restored. The second period shows 90.

**Promise broken.** A grant's total is true.

**Cause.** The fix of [bug 511](511-limit-after-restore-and-old-disk.md) counts payments out of order, and `count` added each to the latest period.

**The fix.** A payment of a period that is over is kept, and adds to no total. It costs nothing.

**The tests.** The test fails without the fix, and passes with it. The case that first showed the bug was rerun once on real processes, and came out right.

**With rows** the bug came back, and its test had gone with the store. [Restoring that test](../replaced-tests.md) showed it. A payment that reconciling had put back was charged to the grant's latest period, whenever it was made. `ChargeUnknown` now uses the payment's own.
