# 13. A replaced replica's old machine answers a restart survey, and the ledger loses a confirmed transfer

- State: open
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAReplacedMachineThatStillRunsDoesNotHelpToLoseACommit`

**Seen at ccfae1d** (real nodes in one process): "the ledger confirmed 1001 in the account, and with every replica up it answers Available:1"; 2 of 2 runs failed; 32 s.

**How it shows.** Replica a is cut off and replaced as the guide says, but still runs. The new a and b confirm a transfer. The new a crashes; b loses its disk and starts with its old `directory.json`. The old a and c answer b's survey, and b and c go on without the transfer, for good.

**Promise broken.** promises.md 3 and 8: a node "catches up before it votes or answers". Only one disk was lost.

**Cause.** `hearStanding` (replication/restart.go) files an answer under the peer's name. Nothing says which key gave it, and `Group.lose` keeps it when that key is revoked. c knew of the replacement, but its answer cannot say so.

**A way to fix it.** Put a digest of the replicas' keys in `Standing`. Count only answers whose digest is ours, and survey again when ours changes. Tried: this test and internal/ledger's own pass. It changes a message. A replica should also have a successor's entry on disk before it answers that successor. A key change during a restart needs a test.
