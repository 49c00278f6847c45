# 2598. A wallet that was paused through a restore pays an order that its standby had refused

- State: fixed
- Class: A
- Takes: a paused wallet, a takeover, and a restore
- Found by: an independent trial
- Tests: `TestAConfirmationRevivesNoOrderFromBeforeTheRestore`, `TestAnOrderThatWaitsThroughARestoreIsNotPaid`

**How it showed.** A wallet was paused with an order waiting. Its standby took over and refused the order, and its sender paid under a new key. The standby and the ledger were then lost. After the restore the first wallet woke, and paid the order once the provider had confirmed.
A waiting order also kept its account from being closed during the halt, so the provider could not repeat a lost closing. That came with the first fixes of bugs 2301 and 2302.

**Cause.** Orders in memory went on into the new era. The restore had lost the takeover too, so the wallet could not know that it had missed anything.

**The fix.** No order from before a restore gets another attempt. One whose escrow is kept or put back goes on with that. Any other ends as `halted`, or gets `unavailable` with its key free if it had not been answered or sent to the ledger.

**Cost.** Such orders must be made again under new keys, where they used to be paid.
