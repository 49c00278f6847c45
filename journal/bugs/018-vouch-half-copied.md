# 18. `--vouch` takes a new disk that has copied only part of the log, and the ledger loses confirmed transfers

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAVouchDoesNotPassAHalfCopiedDisk`, `TestAVouchIsRefusedUntilADiskThatBeganEmptyHasCaughtUp`

**How it showed.** Replica c was down while a and b confirmed transfers. Then a got a new disk, c returned, and b crashed while they were copying from it. The operator vouched for both, as their logs suggested. They served without the transfers, and b dropped them when it returned.

**Cause.** A vouch was refused only while the log was empty, and the first part of a copy ended that. Nothing on disk said that the copy had never finished.

**The fix.** A replica that starts with an empty log leaves the file `unfilled`, and removes it once the restart rule is met and the copy is synced. While it is there a vouch is refused, the replica is not ready, and its warning about a silent peer says that a vouch will be refused. A disk that was set aside as corrupt begins empty, and is treated alike.

**What it costs.** A ledger in this position is down until the third replica is back. A replica that crashes just after its copy, before the file is gone, cannot be vouched for either. A disk that an earlier release left half copied has no such file.

**The tests.** The first showed the bug, on real processes. Without the fix: "the ledger confirmed 500 in A:3, and answers 0", and "with every replica up again, A:3 has 0". With it the ledger does not answer until the third replica is back, and then has the 500. The second is deterministic, adds a power cut, and shows that the same disk can be vouched for once it has caught up.
