# 27. A wiped notary says at once that it is ready, so replacing disks by the guide can turn execute into abort

- State: open
- Class: B
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAWipedNotaryIsNotReadyBeforeItHasCaughtUp`, `TestReplacingDisksOneReadyNotaryAtATimeKeepsEveryVerdict`

**Seen at ccfae1d** (real nodes in one process): "it says that it is ready, and its seats are []", 3 of 3 runs, 0.01 s, the control passes; "execute is false, want true", 3 of 3, 3 s.

**How it shows.** Four notaries get new disks one at a time, each once the last is ready. All four are wiped before any has learnt its seat. A wallet founds the committee again, with the same ID, and it certifies abort for a payment that it had certified as executed. This needs the next wipe to follow within about a second, as in a script.

**Promise broken.** guides/notary.md: a member "counts as one of their f faults until it is ready". notary.md: "wait until it is ready. Then do the next." promises.md 1.

**Cause.** `Notary.Unready` (`status.go`) checks the seats that it knows. An empty disk has none until another member's log calls, so it cannot tell "no seats" from "seats forgotten".

**A way to fix it.** At each start, ask the directory's notaries which seats this one has. Stay unready until they have answered, or a stated time has passed, and name those that have not. A new network must still become ready. Only a plain 3 s wait on an empty store was tried: both tests pass, but it is wrong for a notary that is cut off.
