# 822. An old disk brings back a token without consent that was rotated or revoked

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: a tester of the promises
- Tests: `TestAnOldDiskBringsBackNoTokenWithoutConsent`

**How it showed.** A token for bills or quotes was revoked. The wallet came back with an old disk, and the token worked again, given its client's key. This was part of [bug 774](774-open-payments-state-lost-with-the-disk.md).

**Promise broken.** Confirmed data is not lost (P14).

**Cause.** Only the disk was told. Anybody can end any number of such tokens, so they cannot each have a slot.

**The fix.** The disk has a serial number, which goes up after tokens have ended. It is written in the wallet's account 0 on the ledger before their ends are confirmed, at most twice a second (`openpayments/endings.go`).
A wallet that starts with a lower number than the ledger's drops all its grants without consent, since it cannot tell which have ended. The disk is written first, so a crash drops none.

**What it costs.** Rotating or revoking such a token takes a commit, and fails while the ledger has no space. With 30 clients rotating without a pause, it took 0.5 s at the median. Strangers can fill 172,800 small slots a day.
After such an old disk, tokens without consent that were still good get 401 too, and their clients must ask for new ones.

A rotation that gets 503 from a full ledger has already ended the old token, which gets 401. So the client has no token until there is room, when a repeat of the rotation works. It can ask for a new grant meanwhile. The release before rotated on a full ledger.
We count that as a cost and not a broken promise, since the guide says to repeat after 503, and that no error says what became of the try.
As first written, the fix also locked these calls out on a distant ledger ([bug 823](823-long-series-locks-out.md)).

**What it does not cover.** As first written, a paused wallet did not hear what its twin had ended ([bug 827](827-paused-twin-honours-ended-token.md)).
As first written, it needed an account 0 ([bug 892](892-no-account-zero.md)). What the ledger and the disk lose together is [bug 642](642-ledger-and-disk-back-together.md).
A token's first use is not written there. So a disk from between a rotation and that use lets the client repeat the rotation, which gives the token that it already has.

**The tests.** It fails without the fix in all three cases. On real processes the revoked token got 200 after an old disk, and now gets 401. A good token outlives a kill.
