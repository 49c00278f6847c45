# 65. Busy notaries abort a payment whose signature reached all of them 600 ms before the deadline

- State: open
- Class: B
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestASignatureThatReachesBusyMembersInTimeExecutes`

**Seen at ccfae1d** (real nodes in one process): "execute is false, want true"; 2 of 2 runs failed; 5 s.

**How it shows.** Every member's core is held in a long round until 100 ms after the deadline. Its links are still read, and bring the signature 600 ms before it. The verdict is abort. The payment is refunded on every hop, so no money is lost.

**Promise broken.** promises.md 4: "The verdict is execute if the signature reached every honest notary by the deadline".

**Cause.** `Shell.Run` stamps an input when the core takes it, and `newSubmission` (observe/check.go) uses that as its arrival. `fireDeadlines` also runs at the round's end, by the clock, before the shell has gathered what came meanwhile.

**A way to fix it.** Have the link stamp each message as it reads it, and give the core both times. Fire deadlines only up to the moment of the last `gather`. Never use the round's start as the stamp: that once executed late signatures (journal/starvation.md). A trial that held back every deadline while any `Submit` was unread passes the test. It is left out of a rough trial: by reading, one flooding member could then delay everybody's refunds by 2 s.
