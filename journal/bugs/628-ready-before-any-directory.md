# 628. A wiped notary whose directory file lists none of its committee can say that it is ready before it has heard of them

- State: open
- Class: A
- Takes: an operator's act
- Found by: a developer of the notary
- Tests: `TestAWipedNotaryWhoseFileListsNoOtherIsNotReady`

**How it shows.** This is what remains of [bug 627](627-ready-on-an-old-directory.md). All the other members of a committee joined after the notary's `directory.json` was written, and its data folder is lost.
If the file lists no other notary, it is ready at once, with no seat. It is also ready too soon if it lists only one, which is silent for 2 s, or if the newer entries take more than 2 s to come.
An operator who trusts that, and replaces more than f other disks before it has caught up, stops the committee for good. Only the first case has a test, and none was run on real processes.
Giving the notary a current `directory.json` with its new disk avoids it.

**Cause.** The roll call asks the notaries that the directory lists. An empty disk and an old file look just like the first start of a network's only notary.

**Why it is open.** The fix of bug 627 waits when a peer shows another directory, and here none has. It cannot wait until the directories agree, since one liar would then keep it unready. Nothing more was tried.
A fix could make the operator say that a start is the first, or rewrite the file, which is outside the data folder, as entries arrive.
