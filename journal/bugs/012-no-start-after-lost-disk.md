# 12. A connector that trades on a ledger it only heard of cannot start without its disk, and misses its claims

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAConnectorComesBackWithoutItsDiskAfterItHeardOfALedger`, `TestAConnectorStartsWithoutTheDiskThatKnewOfALedger`, `TestAnUnknownLedgerIsRefusedOnlyWhenItIsNewlyNamed`

**Seen at ccfae1d** (real processes): "the directory has no ledger "C""; "the receiver has 1100, and the sender's payment was refunded, so K paid out for nothing"; 1 of 1 run of each, 17 s and 0.1 s. The controls pass.

**How it showed.** A connector hears of a new ledger from its peers. Its operator adds a pair, and the reload succeeds. It then loses its disk, and exits at every start until someone updates `directory.json`. A universal payment between two other ledgers goes unclaimed meanwhile.

**Promise broken.** promises.md 8: a node comes back "whether its disk is old, empty or corrupt". Promise 2 falls with it.

**Cause.** `config.Load` and the connector's `newListing` made an unknown ledger fatal. At a reload the directory includes what the node has heard, which only `data/directory` keeps. After a lost disk the check ran before any peer could supply the ledger again.

**The fix.** A connector or standby now starts with a warning, and leaves the pair out until the ledger is known. It then opens its account there as at any reload, and so finds what it is owed. It may have no other pair, and so no link on which to hear, so meanwhile it asks eight members a second for news (`Updates.askAround`). `relay check` still refuses an unknown ledger. So does a reload, unless the running configuration already names it: waiting for a ledger must not block a revocation.

**What it costs.** A mistyped ledger no longer stops a start. The node warns, and goes on asking, which in the end links it to every member. An incoming escrow that was still to be forwarded to the missing ledger is not forwarded later, and is refunded. No format changes.

**The tests.** Without the fix K did not start, and paid out for nothing. With it both tests pass. The test with real processes has two more cases: the payment goes to the late ledger itself, and that pair is K's only one. It is now marked as slow. `TestMistakesInFilesNameTheirLineAndTheirFix` expected a start to refuse an unknown ledger, which is this bug. It now expects that of `relay check`, and a warning with the same line from a start. A standby shares the code, and was not run in this case.
