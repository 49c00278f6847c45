# 307. Three hostile wallets take all of a notary's seats for good, by asking for two committees at once

- State: open
- Class: E
- Takes: a hostile member
- Found by: a tester of the fix of bug 113
- Tests: `TestWalletsThatFoundTwoAtOnceCannotTakeAllSeats`

**How it shows.** Three wallets ask for committees two at a time. A notary ends with all 16 seats taken, and a fourth wallet gets no committee with it. It showed in 2 of 2 runs on real processes. Asked one at a time, they leave room.

**Promise broken.** notary.md: a member signs only if it has more seats free than that wallet has founded. This is what is left of [bug 113](113-two-wallets-take-every-seat.md).

**Cause.** `seating.hasShare` counts only finished seats, and a caller may have two pledges.

**A way to fix it.** Not tried. Count the other pledges that are signed and still live, both in the wallet's seats and in those that are taken.
