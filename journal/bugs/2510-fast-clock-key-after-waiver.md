# 2510. After a waiver, a lost order whose key came from a fast clock pays again

- State: open
- Class: A
- Takes: a restore, a waiver, and a client's clock that is ahead by more than the time from its order to the restore
- Found by: an independent trial
- Tests: `TestAKeyFromAFastClockStaysInDoubtAfterAWaiver`

**How it shows.** This is what is left of [bug 2404](2404-a-waiver-lets-a-key-pay-again.md). A client's clock was two minutes fast. Its order was lost, its connector was waived, and a repeat paid again, on real processes.

**Cause.** A ledger takes keys of any future time, so a key's time shows that it is new only if its maker's clock was right.

**What was tried.** No fix was built. No margin is enough for every clock, and a longer one keeps all orders out for as long. Wallets would have to refuse keys from the future at all times, which changes the API for every client with a fast clock.
