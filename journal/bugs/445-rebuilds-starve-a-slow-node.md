# 445. With a very large directory, a node that is short of CPU does little but rebuild it

- State: fixed
- Class: D
- Takes: a hostile member
- Found by: a test that failed on a busy machine
- Tests: `TestALargeDirectoryIsRebuiltAsideAndPaysForItsTime`, `TestTheKeepersEntriesCannotStallTheNodes`

**How it showed.** The test of [bug 98](098-keeper-stalls-nodes.md) failed when its five nodes shared one core with two busy loops. A payment took 15 s, even in the control.

**Promise broken.** Whoever sends a lot slows only itself. The keeper may be many members, but not stall the nodes.

**Cause.** There were two.

- The allowance for rebuilds counted members, and took it that a node has a core. With a tenth of one, a rebuild of 16,000 members lasted as long as the allowance took to fill. So each message of news brought another.
- A rebuild ran in the core's turn. The first that meets 16,000 contested keys checks their proofs, which is a second or more of CPU, and over 10 s on such a node.

**The fix.** A directory of 2,000 nodes or more is rebuilt in a job, one at a time, and is charged for the time that it took. An operator's reload that comes meanwhile stands.
Charging for the time alone mended the control, but not the contested keys.

**What it costs.** In so large a directory a change takes effect after the job, so a message that rests on it may come first. On a starved node the job may also wait up to 5 s for its turn. Smaller directories are as before. No format changed.

**The tests.** The unit test fails without the fix. The older test is unchanged. Each row is one run on one core, and gives the slowest payment, where the limit is 1 s.

| Case | Busy loops | Before | After |
|---|---|---|---|
| Control | 2 | 15 s | 0.12 s |
| Keys in pairs | 2 | 15 s | 0.78 s |
| Keys in pairs | 1 | Not run | 0.29 s |
