# 3020. A notary that thaws goes on voting beside its successor

- State: fixed
- Class: E
- Takes: a notary that is started elsewhere while its machine is frozen
- Found by: a review
- Tests: `TestANotaryThatThawsBesideItsSuccessorEnds`

**How it showed.** Both processes said that they were ready, and neither logged anything. They took the seat from each other without end, and the log grew by 455 blocks in 15 s. All 30 payments were made. But the two could vote both ways, so the committee had no fault to spare, and nothing said so. The guide only warned against it.

**Cause.** A member that did not find its own life in the log asked for the next, even if it had been there before.

**The fix.** One whose life has begun, and that then finds a later one, exits with status 3. That is proof of a twin, since the entry has its own signature and follows its own. In the same run the old process ended within a second, and the log had 38 blocks.

**Not chosen.** Peers could turn it away. It would then have to trust their word.

**Cost.** The later start wins, so an old machine that reboots ends its successor. If it is then stopped, the member is down until one is started. Until that block reaches it, the old process is still one of the f faults. A committee of one has no shared log to tell it.
