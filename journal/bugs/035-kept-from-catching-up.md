# 35. Faulty notaries keep a restarted member from ever catching up, so no payment gets a certificate

- State: fixed
- Class: A
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestFaultyMembersCannotKeepARestartedOneFromCatchingUp`, `TestWhatWasOfferedIsKeptWhileItIsFetched`

**Seen at ccfae1d** (simulator): "1m0s after its deadline the payment has no certificate; n2 is at height 192 of 2189, and has caught up: false"; 3 of 3 runs, 22 s; the control is decided after 3.8 s.

**How it showed.** Two of seven are faulty. They open all the tallies that they may, which makes checkpoints large, keep blocks coming, and endorse nothing. An honest member is down for 15 s and needs a snapshot. The liars answer first, naming only the oldest checkpoint, and it never catches up. The other four cannot seal.

**Promise broken.** notary.md: "A restart with an intact disk is no fault", and a liar "cannot make every snapshot out of date". promises.md 4.

**Cause.** `Sync.takeOffer` (`restore.go`) takes the first checkpoint that has f+1 vouchers. Any honest offer lists all four, so f liars choose among them. `Sync.Save` deletes the oldest within 64 blocks, even while it is being fetched, and at 8 MiB a second the fetch takes longer.

**The fix.** A member now keeps what it has offered (`Sync.offer`). The checkpoints in its latest offer to each member stay for up to a minute, and so do all the
blocks since the oldest. Asking again does not move that floor, since a liar can prompt a member to ask. So it no longer matters which checkpoint the liars choose, or how fast they make blocks.
Choosing the newest checkpoint instead would only have widened the margin.

**What it costs.** While any member is catching up, or pretends to be, the others keep up to a minute more of blocks, and four more checkpoints for each such member.
A fetch that takes over a minute must begin again. No format has changed.

**The tests.** The first failed as above, and passes. The second shows that what was offered outlasts any number of blocks, and is dropped in the end.
