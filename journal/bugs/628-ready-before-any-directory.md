# 628. A wiped notary whose directory file lists none of its committee can say that it is ready before it has heard of them

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a developer of the notary
- Tests: `TestAWipedNotaryWhoseFileListsNoOtherIsNotReady`, `TestAWipedNotaryWaitsForItsDirectoryToBeConfirmed`, `TestAWipedNotaryWithAnOldFileIsReadyOnlyWithItsSeat`, `TestANetworksOnlyNotaryIsReadyBeforeAnybodyElseRuns`, `TestAPeerIsCoveredOnceAllItsFirmsAreHeld`

**How it showed.** This is what remained of [bug 627](627-ready-on-an-old-directory.md). All the other members of a committee joined after the notary's `directory.json` was written, and its data folder was lost.
If the file listed no other notary, it was ready at once, with no seat. It was also ready too soon if it listed only one, which was silent for 2 s, or if the newer entries took more than 2 s to come.
An operator who trusted that, and replaced more than f other disks before it had caught up, stopped the committee for good.

**Cause.** The roll call asks the notaries that the directory lists. An empty disk and an old file looked just like the first start of a network's only notary.

**The fix.** The data folder now tells the two apart. `relay init` has always put the directory there, and `relay keygen notary` now puts a file `first-run` there. A notary that finds neither has lost what its peers had told it.
It notes that in `data/directory-unconfirmed`, so that a restart changes nothing, and is unready until its directory is confirmed. A peer confirms it by listing no firm that the notary lacks.

- All the other notaries must confirm it, or after 2 s all but one, as in the roll call. So one liar cannot keep it unready.
- If it knows fewer than two others, it calls members of every kind. One must confirm it, and the rest then have 2 s to bring news.

Rewriting `directory.json` as entries arrive was rejected, since the systemd unit makes it read-only, and a lost machine comes back with an old copy.

**What it costs.** No message or stored format changed, and peers of earlier releases confirm a directory too. An upgrade is not affected, since the folder has the directory.
A notary that knows fewer than two others, and whose folder is empty, is ready only 2 s after some other member has answered. It founds committees and decides payments meanwhile.
That also holds for the first start of such a notary if its folder is not the one that `keygen` made, as under systemd, or if an earlier release's `keygen` made it. Those starts cannot be told from a lost disk.
[Bug 730](730-directory-confirmed-by-one-as-old.md) is what remains.

**The tests.** The third runs real processes, and fails without the fix. The fourth guards the first start.
On a running network of real processes, a wiped notary whose file listed no other was ready with no seat in 6 starts of 6 before the fix, and in none of 6 after it. Its peers were of the last release in half of those.
