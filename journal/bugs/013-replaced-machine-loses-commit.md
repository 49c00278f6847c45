# 13. A replaced replica's old machine answers a restart survey, and the ledger loses a confirmed transfer

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAReplacedMachineThatStillRunsDoesNotHelpToLoseACommit`, `TestASuccessorWaitsUntilItsPeersHaveItsKeyOnDisk`, `TestAChangeOfKeysVoidsTheAnswersSoFar`

**How it showed.** Replica a was cut off and replaced as the guide says, but went on running. The new a and b confirmed a transfer. Then the new a crashed, and b lost its disk and started with its old `directory.json`. The old a and c answered b's survey, and b and c went on without the transfer, for good. Only one disk had been lost.

**Cause.** A starting replica filed each answer under the peer's name. Nothing said which machine had that name. c knew of the replacement, but its answer could not say so.

**The fix.** An answer (`Standing`) has a digest of the replicas' keys, and counts only if that is the asker's own. If the asker's directory changes the digest, its survey begins again. A replica reports the digest of the directory that is *on its disk*, which `node.Remembered` tells it of. So a successor rejoins only once every other replica would still know of it after a crash, and one of those is in any later survey.

**What it costs.** `Standing` has a new field. An answer from an earlier release lacks it and still counts, so that replicas can be upgraded one at a time; the protection is whole once all are. A replica that starts while a key is being changed waits until the entry has reached its peers' disks, and asks again each half second. Speed was not measured.

**The tests.** The first is the case that showed the bug, on real nodes. Without the fix: "the ledger confirmed 1001 in the account, and with every replica up it answers Available:1". With it, it passes. The other two are deterministic, and cover a peer that has heard of the successor but not yet saved that, and a change of key in the middle of a survey.
