# 93. A distant replica that has lost its disk never catches up while one member keeps writing

- State: open
- Class: D
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAReplicaCatchesUpWhileOneMemberKeepsWriting`

**Seen at ccfae1d** (unit test): "it came back 23600 changes behind, was never closer than 23600, and is 82800 behind a minute later"; 1 of 1 runs failed (deterministic); 13 s.

**How it shows.** The replicas are 200 ms apart. One member voids 2,000 slots a second with full notes, which is 4 MB a second, and which the log carries with ease. A replica that comes back empty falls ever further behind. Meanwhile the ledger has no replica to spare. At 40 ms it catches up.

**Promise broken.** promises.md 8: "A node that comes back catches up". ledger.md: "Whoever sends a lot slows only itself".

**Cause.** `Group.fetch` (replication/copy.go) asks for one part of 512 KB and waits for it, so a copy gets at most 2.6 MB a second at that distance. The log keeps thousands of appends in flight, and nothing slows it for a replica that is copying.

**A way to fix it.** Keep several parts in flight, or have the leader slow ordinary commands while a copy is losing ground. Only the second holds at every distance. Neither was tried. Parts four times as large pass the test, which confirms the cause, but only moves the limit.
