# 2302. Orders sent during an outage pass the halt after a restore: a frozen account pays, and withdrawn money is spent again

- State: fixed
- Class: A
- Takes: a restore by the guide
- Found by: an independent trial
- Tests: `TestAnOrderThatWaitsThroughARestoreIsNotPaid`

**How it showed.** This is finding F2. Two customers ordered while their ledger was down. After its restore both were paid, before the provider had repeated the lost freeze of one and the lost withdrawal of the other.

**Cause.** The halt was checked in the API, as a call came in. An order in the wallet's memory was past that.

**The fix.** The sender checks it, where it takes an order and again before each proposal and each `Prepare`. An order from before the restore that has no escrow ends as `halted`. The simulator's provider now has to confirm too.
At first we had such orders wait for the provider's word, to spare their keys. That was wrong: see bug 2598.

**Cost.** A new failure code. A batch's orders are refused one by one, since its repeats are now answered. Speed was not measured: the check is two loads of memory unless the ledger has been restored.
