# 680. Three hostile wallets can keep a notary from voting for others' full batches

- State: fixed
- Class: E
- Takes: hostile members
- Found by: a tester of the notaries
- Tests: `TestAFewWalletsDoNotKeepAMembersVoteFromAFullBatch`

**How it showed.** On real processes, three wallets kept telling one member alone of made-up payments. It then voted for none of an honest wallet's 16 batches of 256, which went by the log.
The fix of [bug 417](417-room-for-votes.md) caused it. The last release withstood six such wallets, and no release has the bug.

**Promise broken.** notary.md: "Whoever makes a lot of work delays only itself".

**Cause.** Callers shared out 8,192 places, each taking at most half of what the others left, but the total was cut off at 6,144. Three callers with 2,048 each reached that, so the half that is always left for a newcomer was gone. A wallet's own part is at most 128, which is less than a full batch.

**The fix.** The cut-off is gone. The wallets' own parts come on top of the shared room, so this rule lets in whatever it did before bug 417, and each wallet's part besides.

**What it costs.** A member may have voted for up to 10,240 payments that have no verdict, where it was 8,192. It still votes only while the count has room to flush them all, which is a separate check.
A dozen hostile wallets can still hold a wallet to its own part, as bug 417 says.

**The tests.** The test fails without the fix, with two crooks and with four. The case on real processes was rerun: the member voted for 0 of 16 before the fix, and for all 16 after it, beside three crooks and beside six.
