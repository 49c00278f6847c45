# 3020. A notary that thaws goes on voting beside its successor

- State: fixed
- Class: E
- Takes: a notary that is started elsewhere while its machine is frozen
- Found by: a review
- Tests: `TestOfTwoProcessesOnlyTheOneThatTheDirectoryNamesServes`

**How it showed.** Both processes said that they were ready, and neither logged anything. They took the seat from each other without end, and the log grew by 455 blocks in 15 s. All 30 payments were made. But the two could vote both ways, so the committee had no fault to spare, and nothing said so. The guide only warned against it.

**Cause.** A member that did not find its own life in the log asked for the next, even if it had been there before.

**What was tried.** A member whose life had begun, and that then found a later one, exited. In the same run the old process ended within a second, and the log had 38 blocks.
But the last to join is not always the last to have started, so the wrong one could exit ([3085](3085-an-old-notary-ends-its-successor.md)). That was worse, and the change is undone. The same idea [failed for connectors](2904-a-thawed-connector-fights-its-successor.md).

**The fix.** Only the directory says which machine is meant. The other process [stands aside](../twins.md), and has no links to vote on. Both log an error.
Until it has found its twin, the two may still vote both ways. One that thaws and is the named one has not seen its successor's latest votes either. Each counts as one of the committee's f faults for that moment.

**The test** was of the core alone, and required the thawed process to exit, which is what caused 3085. It now runs real processes, with either one thawing. The one must stop following the log, the log must come to rest, and payments that need the other's votes must be made.
A second reader found it stricter on progress, and looser in one point: the old test forbade the thawed process to take its seat back even once. The new one requires only that the log has not forked.
