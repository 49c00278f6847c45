# 35. Faulty notaries keep a restarted member from ever catching up, so no payment gets a certificate

- State: open
- Class: A
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestFaultyMembersCannotKeepARestartedOneFromCatchingUp`

**Seen at ccfae1d** (simulator): "1m0s after its deadline the payment has no certificate; n2 is at height 192 of 2189, and has caught up: false"; 3 of 3 runs, 22 s; the control is decided after 3.8 s.

**How it shows.** Two of seven are faulty. They open all the tallies that they may, which makes checkpoints large, keep blocks coming, and endorse nothing. An honest member is down for 15 s and needs a snapshot. The liars answer first, naming only the oldest checkpoint, and it never catches up. The other four cannot seal.

**Promise broken.** notary.md: "A restart with an intact disk is no fault", and a liar "cannot make every snapshot out of date". promises.md 4.

**Cause.** `Sync.takeOffer` (`restore.go`) takes the first checkpoint that has f+1 vouchers. Any honest offer lists all four, so f liars choose among them. `Sync.Save` deletes the oldest within 64 blocks, even while it is being fetched, and at 8 MiB a second the fetch takes longer.

**A way to fix it.** Wait for every offer, or 500 ms, and take the newest with f+1 vouchers. Tried in a rough trial: this test and the package's pass. That only widens the margin: with more liars, faster blocks or a slow link, the newest could expire too (not tested). A source should keep a checkpoint, and the blocks after it, for a bounded time while a member fetches it.
