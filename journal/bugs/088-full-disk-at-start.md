# 88. A notary that is started on a full disk spins for ever, reports no error, and does not stop when asked

- State: open
- Class: D
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestANotaryThatStartsOnAFullDiskStops`

**Seen at ccfae1d** (real nodes in one process): "after 5 s and 88945 failed writes, it has not stopped", "it does not stop when it is asked to, as by SIGTERM"; 3 of 3 runs, 16 s; the control passes.

**How it shows.** A full disk stops a notary, and its supervisor starts it again before anyone has made room. It then retries a write some 10,000 times a second, and `Run` never returns, even when its context ends.

**Promise broken.** promises.md 8: "A failed sync or a full disk stops a replica or a notary".

**Cause.** `store.Open` (`pebble.go`) calls `pebble.Open` and waits for it. That flushes the replayed log, and waits until no flush is running. Pebble starts a failed flush again at once. `BackgroundError` records the failure, but nothing looks at it until `pebble.Open` returns.

**A way to fix it.** Open in a goroutine, and return at the first failure, as the ledger's store does with `guard`. The abandoned goroutine still holds the folder, so the process must then exit: take care with `Run`, which opens again after `ErrCorrupt`. Tried in a rough trial: this test and the package's pass. The wallet's Open Payments store calls `pebble.Open` in the same unguarded way (not tested).
