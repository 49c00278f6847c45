# 950. A notary asks for f+1 more copies of a block that it is saving

- State: fixed
- Class: E
- Takes: plain use
- Found by: CI
- Tests: `TestABlockThatIsBeingSavedIsNotFetched`, `TestAFullBlockThatIsOnItsWayIsNotFetched`

**How it showed.** `TestAFullBlockThatIsOnItsWayIsNotFetched` failed in CI with "3 more copies were sent". Repeated, it failed 2 runs of 100. The copies were dropped, so they cost bandwidth and nothing else.

**Cause.** A member that knows a block to be decided, and lacks it, waits some 75 ms in a backlog before it asks ([32](032-stolen-fetch.md)). When the block came, the engine saved it without making a step, so the log's view of the engine still said that the block was missing. Saving takes the block's entries out of the pool first, and raises the chain's height afterwards. If the log's goroutine looked in between, it found no backlog, no reason to wait, and no block.

**The fix.** The engine renews the view before it begins to save. The log reads the backlog before the view, so if it finds the backlog gone, it also finds the block. This costs nothing.

**The tests.** The new test stops the engine between the pool and the chain, and lets the log look. It failed 20 runs of 20 without the fix. With the fix, it and the old test, which is unchanged, each passed 300 of 300.
