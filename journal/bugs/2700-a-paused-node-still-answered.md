# 2700. A node that a test had paused could still answer, so that the test failed now and then

- State: fixed
- Class: E
- Takes: a crowded machine; the product is not affected
- Found by: CI
- Tests: `TestANodeHasStoppedOnceItIsPaused`

**How it showed.** `TestAPairedWalletThatHearsNoLedgerSendsItsClientsAway` failed once, after many passes. It had just paused a ledger, and the wallet still said that it was ready.

**Cause.** `kill` returns when the signal is queued. One thread takes SIGSTOP, and stops the others only once it has the CPU. Until then they run on, and here they confirmed the wallet's term twice.

**A wrong guess.** The wallet might have used a confirmation that was older than the call. It does not: a check joins only a request that is yet to be sent.

**The fix.** On Linux, `Network.Signal` waits until the kernel says that the whole process has stopped. That mends every test that pauses a node through it, and none of them changed. The benchmarks' injector keeps its timing, since it pauses many nodes at once.

**How we know.** The test itself did not fail again in 24 runs. So we paused its ledger 200 times each way, by turns, on three cores with four busy loops on one. The wallet got a confirmation from the paused ledger 9 times without the wait, and never with it.

**Cost.** None to the product.
