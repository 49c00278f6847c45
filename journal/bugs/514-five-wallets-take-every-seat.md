# 514. Five hostile wallets can take all of a notary's seats for good, so that it joins no new committee until its operator raises the limit

- State: fixed
- Class: E
- Takes: hostile members
- Found by: a review of the known gaps
- Tests: `TestFiveWalletsCannotTakeAllOfANotarysSeatsForGood`, `TestAnIdleCommitteeRetiresAndCannotBeFoundedAgain`

**How it shows.** Five wallets found 8, 4, 2, 1 and 1 committees that nobody needs. A day later an honest wallet gets no committee with that notary, which has all 16 seats taken. Running committees go on.

**Promise broken.** Whoever sends a lot slows only itself. The narrower promise, that one wallet takes at most half of the seats, holds, and the threat model describes this attack.

**Cause.** A committee answers for its past for good, so it never gives up a seat. Any rule that shares out a fixed number of seats is used up by enough wallets.

**What was tried.** A wallet that had a seat had to leave one free for each wallet of the directory that had none, up to half of `max_committees`. That passed the test, and failed in two ways.

- Nine wallets still took every seat: one founded eight committees, and eight others one each. That remainder was briefly filed as bug 684, and is part of this one.
- Most wallets never found a committee, so the seats kept for them stayed empty, and honest wallets were refused the committees that they needed. That is [bug 685](685-kept-seats-refuse-honest-committees.md). It took nobody hostile, so the change was undone.

Keeping every seat in that way would take 16 hostile wallets, but in a larger directory no honest wallet could then found a second committee.

**Why it took more.** No change to the sharing rule can be a fix. While seats are for good and a notary keeps to `max_committees`, that many wallets fill it with one founding each, and a notary cannot tell that a committee will not be needed.
A seat for each new wallet beyond the limit would pass the test, but the limit would then bound nothing.

**The fix.** A committee that has decided nothing for a horizon stops renewing its charter, no longer counts as a seat once that has run out, and [retires](../closings.md). So no seat is for good. Wallets that go on making up payments can still hold seats, which is [bug 1720](1720-made-up-payments-keep-seats.md).
