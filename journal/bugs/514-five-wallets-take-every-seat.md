# 514. Five hostile wallets can take all of a notary's seats for good, so that it joins no new committee until its operator raises the limit

- State: fixed
- Class: E
- Takes: hostile members
- Found by: a review of the known gaps
- Tests: `TestFiveWalletsCannotTakeAllOfANotarysSeatsForGood`, `TestEightWalletsLeaveASeatForOneThatHasNone`, `TestIdleWalletsHaveOnlyHalfOfTheSeatsKeptForThem`

**How it showed.** Five wallets found 8, 4, 2, 1 and 1 committees that nobody needs. A day later an honest wallet got no committee with that notary, which had all 16 seats taken. Running committees went on.

**Promise broken.** Whoever sends a lot slows only itself. The narrower promise, that one wallet takes at most half of the seats, held.

**Cause.** A committee answers for its past for good, so it never gives up a seat. Each wallet could take half of what the others had left, with no regard for those that had none yet.

**The fix.** A wallet that has a seat must leave one free for each wallet of the directory that has none, up to half of `max_committees`. If the notary lists its `founders`, only those count.
Successors after a change of key keep their own rule, and may use those seats.

Only half are kept because most wallets of a large network use committees that others have founded. With a seat kept for every one, no wallet in a directory of more than 16 could ever found a second committee.
So it now takes nine wallets, or the help of a faulty notary, which is [bug 684](684-nine-wallets-take-every-seat.md).

**What it costs.** While eight or more wallets have no seat, a notary that has 8 of its 16 taken signs only a wallet's first founding, and successors. An honest wallet that needs a second committee is then refused, though the notary shows `willing`.
Its operator raises `max_committees`, or lists the `founders`.

**The tests.** The first two fail without the fix. The third guards against keeping too many. They run real notaries' cores with logs that do nothing, and none was run on real processes.
