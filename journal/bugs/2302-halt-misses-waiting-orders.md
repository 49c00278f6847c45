# 2302. Orders sent during an outage pass the halt after a restore: a frozen account pays, and withdrawn money is spent again

- State: fixed
- Class: A
- Takes: a restore by the guide
- Found by: an independent trial
- Tests: `TestAnOrderThatWaitsThroughARestoreWaitsForTheProvidersWord`

**How it showed.** This is finding F2. Two customers ordered while their ledger was down. After its restore both were paid, before the provider had repeated the lost freeze of one and the lost withdrawal of the other.

**Cause.** The halt was checked in the API, as a call came in. An order in the wallet's memory was past that.

**The fix.** The sender checks it, where it takes an order and again before each proposal and each `Prepare`. An order that was taken waits for the provider's word, and fails as `halted` if its time runs out. The simulator's provider now has to confirm too.
To end such orders at once would have been simpler, but would use up the keys of payments that the provider is about to allow.

**Cost.** A new failure code. A batch's orders are refused one by one, since its repeats are now answered. Speed was not measured: the check is two loads of memory unless the ledger has been restored.
