# 27. A wiped notary says at once that it is ready, so replacing disks by the guide can turn execute into abort

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAWipedNotaryIsNotReadyBeforeItHasCaughtUp`, `TestReplacingDisksOneReadyNotaryAtATimeKeepsEveryVerdict`, `TestAWipedNotaryThatIsCutOffIsNeverReady`, `TestAFaultyMemberCannotKeepAnotherUnready`, `TestASeatWithNoCharterIsNotHiddenFromAWipedMember`, `TestAWipedNotaryThatIsCutOffIsNotReadyThoughAMemberHasLeft`

**Seen at ccfae1d** (real nodes in one process): "it says that it is ready, and its seats are []", 3 of 3 runs, 0.01 s, the control passes; "execute is false, want true", 3 of 3, 3 s.

**How it showed.** Four notaries get new disks one at a time, each once the last is ready. All four are wiped before any has learnt its seat. A wallet founds the committee again, with the same ID, and it certifies abort for a payment that it had certified as executed. This needs the next wipe to follow within about a second, as in a script.

**Promise broken.** guides/notary.md: a member "counts as one of their f faults until it is ready". notary.md: "wait until it is ready. Then do the next." promises.md 1.

**Cause.** `Notary.Unready` (`status.go`) checks the seats that it knows. An empty disk has none until another member's log calls, so it cannot tell "no seats" from "seats forgotten".

**The fix.** At every start a notary asks all the others in the directory for their charters (`rollcall.go`), with the message that wallets already use.
It takes each seat whose founding record bears its own signature, and is unready until all have answered, or after 2 s all but one.
A committee that can survive a lost disk has three other members, of which one may have left, so one of them has then spoken. A disk that remembers a seat does without two answers,
or two faulty members of seven could keep every restarted notary unready. Such a disk can still miss a later committee, if one member has left and both the others are silent.
A liar cannot name a seat to be waited for, since it lacks the signature.

**What it costs.** A notary is unready for as long as three (on an empty disk, two) or more of the directory's notaries have not answered since it started, even if they share no committee with it.
It goes on deciding meanwhile, and names them. So the guide now starts a new network's notaries first, and then waits for them.
Each notary makes one link to every other at its start. No format has changed.

**The tests.** The first two failed as above, and pass. The others cover a notary that is cut off, and a member that lies in its answer.

**What a tester of the fix found.** The first form had two holes, both shown on real processes. The answer left out seats with no charter, which a regained seat is while
members are draining, so disks replaced by the guide still erased a committee. And an empty disk did without two answers, which is all that there are once a member has left.
The last two tests failed on that form, and pass.

The review took this for a wrong answer alone. A tester of the promises then showed that it strands money: 604 escrows were still held two minutes after the notaries had been wiped in turn.
