# 72. A timely acceptance is forgotten by notaries that restart before they have caught up, and the payment aborts

- State: fixed
- Class: B
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestATimelySignatureOutlivesARestartOfMembersThatHaveNotCaughtUp`

**How it showed.** All members restarted while the log was stalled. An acceptance reached each 5 s before its deadline. They restarted again with their disks intact, and the verdict was abort, against promise 4.

**Cause.** A member may not observe until it has caught up, so it wrote nothing. That the answer had come in time was only in its memory, and the wallet's repeat was late.

**The fix.** Such a member syncs each timely acceptance in a table of its own. After a restart it takes the row up as *held*, just as if it had stayed in memory. It is never taken for an observation, which could contradict one from a lost disk. The row goes when the payment is decided.

**What it costs.** A write for each acceptance, and a sync for each round that has one, only while catching up. Speed was not measured. The store has a new table, `h`, whose rows have the format of observations. An older release ignores it.
No fix covers a member that crashes between reading a signature and syncing it, whether or not it has caught up.

**The tests.** Without the fix, "the signature reached every member in time, and the payment does not execute". With it the test passes. It is deterministic, and is the case that first showed the bug.
