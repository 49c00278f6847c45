# 296. A batch that accepts offers to bills is signed one offer at a time, so timely accepts are refunded

- State: fixed
- Class: E
- Takes: plain use
- Found by: a tester of the fix of bug 246
- Tests: `TestABatchOfAcceptsSharesItsCommitsAndOneTurn`

**How it showed.** A merchant accepted 1,000 offers to bills in one batch, 2 s before their deadline. In two runs the call took 2.4 and 3.0 s, and 403 and 585 payments were refunded.

**Cause.** Since the fix of bug 246, each waited for a sync and a turn of the core of its own, and the first waited until the batch's orders were saved.

**The fix.** `Server.Accept` takes room for all in one turn of the store, and gives all the answers in one turn of the core. It starts beside the batch's orders.

**What it costs.** Other users of the store wait for that one longer turn. Offers that the wallet answers unasked still cost a sync each.

**The tests.** The test counts the writes and turns for a full batch. It calls the new form of `Accept`, so it cannot run on the old code; with `Accept` made to answer one offer at a time it fails, with 1,000 writes and turns. The case with real processes, rerun once with data on a disk, took 0.06 s, and all 1,000 were paid.

**Since then.** The mechanism of this fix has been replaced, and its test went with it. The list above has [what covers the bug now](../replaced-tests.md).
