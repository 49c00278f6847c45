# 72. A timely acceptance is forgotten by notaries that restart before they have caught up, and the payment aborts

- State: open
- Class: B
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestATimelySignatureOutlivesARestartOfMembersThatHaveNotCaughtUp`

**Seen at ccfae1d** (simulator): "the signature reached every member in time, and the payment does not execute; it has a verdict: true"; 3 of 3 runs, 0.1 s; the control, with one restart, passes.

**How it shows.** All members restart while the log is stalled. The acceptance reaches each 5 s before its deadline. Ten seconds later they restart again, with their disks intact, and the verdict is abort. Every hop refunds, so no money is lost. It takes two restarts and a stall, so it is rare.

**Promise broken.** promises.md 4: "execute if the signature reached every honest notary by the deadline", with power cuts "even of every node at once" within the assumptions. notary.md: a signature that came in time meanwhile "still counts as in time".

**Cause.** `seat.saveObservations` (`observe.go`) writes nothing until the member has caught up, since it may not observe yet. So the answer, and the fact that it was timely, stay in memory for as long as that takes. After a restart the wallet's repeat is late.

**A way to fix it.** Sync such answers as rows of their own kind, and recall them as `Held`. They must not come back as `Saved`, or a member could contradict an observation from a lost disk. Not tried. No fix covers a crash before the sync, so promise 4 should say so; it could simply exclude members that are catching up.
