# 12. A connector that trades on a ledger it only heard of cannot start without its disk, and misses its claims

- State: open
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAConnectorComesBackWithoutItsDiskAfterItHeardOfALedger`, `TestAConnectorStartsWithoutTheDiskThatKnewOfALedger`

**Seen at ccfae1d** (real processes): "the directory has no ledger "C""; "the receiver has 1100, and the sender's payment was refunded, so K paid out for nothing"; 1 of 1 run of each, 17 s and 0.1 s. The controls pass.

**How it shows.** A connector hears of a new ledger from its peers. Its operator adds a pair, and the reload succeeds. It then loses its disk, and exits at every start until someone updates `directory.json`. A universal payment between two other ledgers goes unclaimed meanwhile.

**Promise broken.** promises.md 8: a node comes back "whether its disk is old, empty or corrupt". Promise 2 falls with it.

**Cause.** `review.connector` (`config/check.go`) and `newListing` (`connector.go`) make an unknown ledger fatal. At a reload the directory includes what was heard, which only `data/directory` keeps. After a lost disk the check runs before any peer can supply it again.

**A way to fix it.** At a start, warn, and leave that pair out until the ledger is known. Keep the error for `relay check` and reloads, to catch typing mistakes. Tried without that distinction in a rough trial: both tests pass. Make sure that escrows on the late ledger are then resumed, and look at `low_liquidity` and standbys.
