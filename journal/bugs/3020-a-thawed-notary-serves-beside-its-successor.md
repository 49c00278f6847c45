# 3020. A notary that thaws goes on voting beside its successor

- State: open
- Class: E
- Takes: a notary that is started elsewhere while its machine is frozen
- Found by: a review
- Tests: `TestANotaryThatThawsBesideItsSuccessorEnds`

**How it showed.** Both processes said that they were ready, and neither logged anything. They took the seat from each other without end, and the log grew by 455 blocks in 15 s. All 30 payments were made. But the two could vote both ways, so the committee had no fault to spare, and nothing said so. The guide only warned against it.

**Cause.** A member that did not find its own life in the log asked for the next, even if it had been there before.

**What was tried.** A member whose life had begun, and that then found a later one, exited. In the same run the old process ended within a second, and the log had 38 blocks.
But the last to join is not always the last to have started, so the wrong one could exit ([3085](3085-an-old-notary-ends-its-successor.md)). That was worse, and the change is undone. The same idea [failed for connectors](2904-a-thawed-connector-fights-its-successor.md).

**A way to fix it,** not built. Only the directory says which machine is meant. A member that finds a twin could exit if the directory's address for it is not its own.
