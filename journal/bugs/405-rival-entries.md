# 405. A revocation does not spread to nodes that hold a rival entry with its serial

- State: fixed
- Class: C
- Takes: an operator's act
- Found by: a developer of the directory
- Tests: `TestARevocationSpreadsPastARivalWithItsSerial`, `TestTheRevocationsOfBothRivalsHoldEverywhereUntilAnEntryFollowsBoth`, `TestARivalBringsItsSuccessorButNeverLeavesANodeWithNoKey`

**How it showed.** This was what remained of [bug 401](401-entry-from-an-old-copy.md). A firm signs from two copies of its offline folder, and gives each entry to a node that has not yet heard of the other.
No command sees both, so all succeed. Each node kept the one that it heard first, and those with the rival went on taking the stolen key.

**Promise broken.** promises.md 10: a revoked key is refused "within 20 s for each step".

**Cause.** A node held one entry of each firm, and peers compared only serials.

**The fix.** Breaking the tie is not enough, since both may revoke something. So a node keeps any genuine entry that revokes a key which the held one lets be used, whatever its serial.
It goes by the revocations of both and their successors, keeps both on disk, and passes both on (`directory/rivals.go`). Peers also compare a mark of what each firm has revoked.
Other changes still part the network until the firm [signs an entry that follows both](../../docs/guides/keys.md#sign-from-a-backup).

**What it costs.** `Compare` has two more fields. An earlier release ignores them, and ignores rivals, so it has the bug still. If it reads this release's `data/directory`, it takes the branch with the highest serial.
A two-faced firm can have every node keep four entries in place of one. That bound means that a firm which revokes different keys from five copies at once must mend that before all its revocations hold.
Branches that revoke each other's successors are not joined. Rivals are offered after all other entries.

**The tests.** The first is the case that showed the bug, unchanged, and now passes. None uses real links or processes.
The guide's test of [mending a fork](../../docs/guides/keys.md#sign-from-a-backup) does, and showed that `relay keys sign` then followed the rival in place of the node's own entry. That is mended, and `TestMendingAForkKeepsTheChangesOfANodeThatHasTheRivalToo` guards it.
