# 58. A wallet that goes back to an old disk deletes a paid bill instead of counting its payment

- State: open
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAPaidBillOnAnOldDiskIsRecountedAndNotSweptAway`

**Seen at ccfae1d** (real nodes in one process): "want receivedAmount.value=100, got 404 ... there is no such incoming-payment"; 2 of 2 runs, 5 s each; the control an hour later passes.

**How it shows.** A bill that lasts 15 minutes is made, the disk is copied, and the bill is paid. Two days later the wallet is restored from the copy. The bill, which that disk has, is gone for good. The money is safe, and the account's history still shows it.

**Promise broken.** guides/application.md: only incoming payments "that the disk lacks are gone". Promise 8: a node catches up first.

**Cause.** `Server.Run` (`openpayments/server.go`) starts `sweep` and `receive` side by side. On the old disk the bill is unpaid and past its `Perishes`, so `sweep` deletes it at once. `count` then finds no bill for the payment.

**A way to fix it.** Sweep only after `receive` has reached the ledger's present. Tried: the test passes. Grants perish in the same way, while their acts are on the ledger. Mend it together with the answers from an old disk, and the sweep by a wrong clock.
