# 684. Nine hostile wallets can take all of a notary's seats for good, so that it joins no new committee until its operator raises the limit

- State: open
- Class: E
- Takes: hostile members
- Found by: the developer of the fix of bug 514
- Tests: `TestNineWalletsCannotTakeAllOfANotarysSeatsForGood`

**How it shows.** One wallet founds eight committees that nobody needs, and eight others found one each. An honest wallet then gets no committee with that notary, which has all 16 seats taken. Running committees go on.
By the rules, two wallets can do the same if a faulty notary completes their unfinished foundings. That was not run.

**Promise broken.** Whoever sends a lot slows only itself. The narrower promise, that one wallet takes at most half of the seats, holds.

**Cause.** A committee answers for its past for good, so it never gives up a seat, and a notary cannot tell that one will not be needed.

**What was tried.** The fix of [bug 514](514-five-wallets-take-every-seat.md) keeps half of the seats for wallets that have none, which raised the number from five to nine.
Keeping them all would raise it to 16, but in a larger directory no honest wallet could then found a second committee. No sharing rule goes beyond 16, since that many wallets fill a notary with one founding each.

**A way to fix it.** It takes two new mechanisms. A committee that has long decided nothing must stop renewing its charter, which today it renews for ever, used or not. And one with no charter must sleep on disk, not count as a seat, and wake for a question. Meanwhile a notary can list its `founders`, or raise `max_committees`.
