# 685. Seats kept for idle wallets make a half-empty notary refuse the committees that honest wallets need

- State: fixed
- Class: E
- Takes: plain use
- Found by: a tester of the notaries
- Tests: `TestIdleWalletsDoNotKeepACommitteeFromReplacingAMember`

**How it showed.** An attempt to fix [bug 514](514-five-wallets-take-every-seat.md) caused it, and no release has the bug. There were three cases, all on real processes with the default settings.

| Case | With that attempt | With it undone |
|---|---|---|
| Of 11 wallets, three pay. Seven routine changes of key make 8 seats. One member drains and leaves, and then another crashes. | No replacement was founded, and every atomic payment was refused as `unavailable`. | The replacement was founded, and 3 of 3 were paid. |
| Three wallets pay 11 ledgers, whose lists of trust share one notary. | The last three were refused as `no_charter`. | They were paid. |
| The same, but one wallet's payments take 7 of the seats. | Another wallet got one committee, and no second. | It got the second too. |

The notary that refused showed `willing`, and logged nothing.

**Promise broken.** The notary's guide, on draining: "Wallets found a committee without it, if their parties trust enough other notaries".

**Cause.** A wallet that had a seat had to leave one free for each wallet that had none, up to half of `max_committees`. Most wallets never found a committee, so with eight of those the working limit was 8 seats of 16.
Only a successor with the very same members could go beyond that, and a committee that replaces a member is not one.

**The fix.** The attempt is undone. The old bug takes five hostile wallets, and this one took none.

**What it costs.** Bug 514 is open again.

**The tests.** The test is the first case, with one notary's core. It fails with the attempt in place.
