# 87. A full disk ends a wallet that has Open Payments on, even if nobody uses Open Payments

- State: open
- Class: D
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAWalletWithAFullDiskGoesOnPaying`

**Seen at ccfae1d** (real processes): "kenya/wallet ended (exit status 1)", and the next payment finds no wallet; 2 of 2 runs, 13 s each; the control without open_payments passes.

**How it shows.** Writes to the wallet's files begin to fail. One ordinary payment is made. Within 10 s the process exits, and all its customers can neither pay nor be paid. No money is lost.

**Promise broken.** Promise 8: "A failed sync or a full disk stops a replica or a notary; the others sync nothing for a payment."

**Cause.** `receive` (`openpayments/incoming.go`) syncs its cursor whenever any payment has ended. Pebble answers a failed commit with `Logger.Fatalf`. The `quiet` logger in `store.go` overrides only `Infof`, so the default exits the process. The store guards against that for corruption, but not for a failed write.

**A way to fix it.** Give the logger a `Fatalf` that panics, recover in `store.do`, and mark the store as failed, so that Open Payments answers 503 and the rest goes on. Tried: the test passes. Pebble can also call `Fatalf` from its own goroutines, where that recovery does not reach. `Open` needs a write too, so a restart on a full disk should go on without Open Payments.
