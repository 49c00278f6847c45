# 2510. After a waiver, a lost order whose key came from a fast clock pays again

- State: fixed
- Class: A
- Takes: a restore, a waiver, and a client's clock that is ahead by more than the time from its order to the restore
- Found by: an independent trial
- Tests: `TestAKeyFromAFastClockStaysInDoubtAfterAWaiver`, `TestAnOrderWhoseKeyIsDatedFarAheadIsToldOfItsClock`

**How it showed.** This is what was left of [bug 2404](2404-a-waiver-lets-a-key-pay-again.md). A client's clock was two minutes fast. Its order was lost, its connector was waived, and a repeat paid again, on real processes.

**Cause.** A ledger took keys of any future time, so a key's time showed that it was new only if its maker's clock was right.

**The fix.** A ledger's leader lets no connector be paid under a key that is over 5 minutes ahead of its own clock, and the wallet calls that `key_ahead`. So no lost order has a key from more than 5 minutes after the restore, and a waiver doubts all up to then. Ten more seconds allow for the clock of the machine that restores.

The limit is a choice between two costs. At 10 s a waiver would have cost nothing more, but every browser whose clock is a little fast would have been refused every day. To doubt every key after a waiver needs no limit, but would drive operators to `--unknown-keys`.

**Tests that were changed.** `TestAfterAWaiverOnlyKeysThatAreProvablyNewCanPay` waits 5 minutes longer for its new key. In `TestNoKindOfKeyPaysTwiceBeyondTheHorizon`, the key that is a year ahead now pays a customer.

**Cost.** A client whose clock is over 5 minutes fast cannot pay to other ledgers with UUIDv7s. With a connector waived, no order is taken until 5 minutes after the restore. No format changed.
What an earlier release took had no such limit, which is part of [bug 2761](2761-an-earlier-release-left-no-trace.md).
