# 88. A notary that is started on a full disk spins for ever, reports no error, and does not stop when asked

- State: fixed
- Class: D
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestANotaryThatStartsOnAFullDiskStops`, `TestOpeningAStoreOnAFullDiskFails`

**How it showed.** A full disk stops a notary, and its supervisor starts it again before anyone has made room. It then retries a write some 10,000 times a second, and `Run` never returns, even when its context ends.

**Cause.** Opening a Pebble store flushes its replayed log, and waits until no flush is running. Pebble starts a failed flush again at once.

**The fix.** `files.OpenPebble` returns at the first failure of the disk. The notary's store, the ledger's and the wallet's Open Payments store all open through it. It does not give up for corruption, after which a node opens a new store in the same folder.

**What it costs.** Pebble goes on trying until the process ends, or until there is room, when the store is closed.

**The tests.** Without the fix: "after 5 s and 21427 failed writes, it has not stopped". With it the notary stops with the error. That test waits on real time, so it is now among the slow ones; the second is quick. A wallet's start on a full disk was not tried.
