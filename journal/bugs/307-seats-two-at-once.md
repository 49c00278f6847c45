# 307. Three hostile wallets take all of a notary's seats for good, by asking for two committees at once

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: a tester of the fix of bug 113
- Tests: `TestWalletsThatFoundTwoAtOnceCannotTakeAllSeats`, `TestFoundingsThatAreUnderWayCountAsSeats`

**How it showed.** Three wallets asked for committees two at a time. A notary ended with all 16 seats taken, and a fourth wallet got no committee with it. This was what was left of [bug 113](113-two-wallets-take-every-seat.md).

**Cause.** `seating.hasShare` counted only finished seats, so neither of two foundings was there when the other was checked.

**The fix.** Every other founding that the notary has signed in the last 6 s counts as a seat, both among the wallet's and among those that are taken. To count pledges would not do, since the other members can keep a signature for 3 s beyond the signer's own pledge.

**What it costs.** A founding that fails holds a place in its wallet's share for 6 s, which matters only when few seats are left. No format changed. A faulty member can still keep a signature and finish the founding later, as the threat model says.

**The tests.** Without the fix both ended with 16 seats taken. With it the unit test ends with 8, 4 and 2 for the hostile wallets, and one for the honest. The first test is the case that showed the bug, on real processes. It passed 5 runs of 5, and takes 50 s.

**What is left.** See [bug 514](514-five-wallets-take-every-seat.md).
