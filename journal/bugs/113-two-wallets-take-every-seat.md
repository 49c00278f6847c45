# 113. Two hostile wallets take all of a notary's seats for good, with no faulty notary's help

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestTwoWalletsCannotTakeAllOfANotarysSeatsForGood`, `TestAThirdWalletCannotFinishTwoOthersFoundings`

**How it showed.** Each of two wallets put eight committees to their members one at a time, so that none was finished. It then asked for each again, of all at once. Together they took all 16 of a notary's seats, where the threat model says that takes five.

**Cause.** `seating.hasShare` passed any founding that the notary had signed before. Unfinished foundings take no seat, so all passed the first check, and none was checked again.

**The fix.** The wallet's seats are checked against the free ones at every signing. A repeat is exempt only from the limits on unfinished foundings.

**What it costs.** An honest founding that is repeated after its wallet has reached its share is now refused. No format changed. Foundings that are finished at the same moment can still overshoot, since none has a seat when the others are checked.

**The tests.** Without the fix, "the honest wallet gets no committee with n0, which has 16 seats". With it the test passes. It is the case that first showed the bug.

**What a tester of the fix found.** A third wallet could finish the others' foundings, since its share was checked and theirs was charged. Three wallets took all 16 seats, on real processes too.
A founding is now charged to the wallet that asked last. The last test failed before that, and passes.
