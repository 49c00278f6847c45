# 514. Five hostile wallets can take all of a notary's seats for good, so that it joins no new committee until its operator raises the limit

- State: open
- Class: E
- Takes: hostile members
- Found by: a review of the known gaps
- Tests: `TestFiveWalletsCannotTakeAllOfANotarysSeatsForGood`

**How it shows.** Five wallets found 8, 4, 2, 1 and 1 committees that nobody needs. A day later an honest wallet gets no committee with that notary, which has all 16 seats taken. Running committees go on.

**Promise broken.** Whoever sends a lot slows only itself. The narrower promise, that one wallet takes at most half of the seats, holds, and the threat model describes this attack.

**Cause.** A committee answers for its past for good, so it never gives up a seat. Any rule that shares out a fixed number of seats is used up by enough wallets.

**A way to fix it.** No fix has been tried. A committee that has long had no charter could sleep on disk, and not count as a seat. Meanwhile a notary can list its `founders`, or raise `max_committees`.
