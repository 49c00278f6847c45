# 68. A resumed stream of events shows no offer, old or new, until the ledger has answered a page of history

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAResumedStreamShowsOffersBeforeItsFirstPageHasCome`

**Seen at ccfae1d** (real nodes in one process): "the wallet lists 2 offers, and in 10 s its open stream has shown 0"; 2 of 2 runs, 10 s. The control, a stream from now, passes.

**How it showed.** An application resumes its stream while the ledger is slow to read. It gets heartbeats, so it suspects nothing, while offers run out of time. In the `blackout` bench, hub L09's wallet took calls from 174 s, and its stream showed its first event at 208 s. Row 97709 was offered 17 s after its deadline. The test's ledger simply leaves pages unanswered.

**Promise broken.** openapi.yaml: "Offers do not wait for a long past to be told."

**Cause.** `replay` (events.go) lets offers overtake only between pages. It holds back those that were open at the start, and those from the feed, while a page is awaited. A page needs a leader, a barrier and its turn among the wallet's reads.

**The fix.** A replay shows the open offers before it asks for its first page, and shows all news but outcomes as it comes, also while a page is awaited. Only outcomes wait, since they would move the cursor, and `maxBacklog` still bounds them.

**What it costs.** Nothing that we know of. Not measured.

**The tests.** Without the fix the resumed stream showed neither of 2 offers in 10 s. With it the test passed 5 runs of 5. The `blackout` bench was not run again.
