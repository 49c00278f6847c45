# 1860. Beyond the horizon, an order that paid can be closed as refunded

- State: fixed
- Class: B
- Takes: a UUIDv7 that is over 10 s ahead at its first attempt, and a later attempt that pays once it no longer is
- Found by: the independent trial of the horizon
- Tests: `TestAKeyWhoseTimeCameBetweenTwoAttemptsKeepsItsAnswer`

**How it shows.** The ledger finds only the refund. It then takes a `Void` of the slot that had paid, so the order ends as `refunded` for good, and its sender would pay again.

**Cause.** Only a record that settles well before its key's time leaves a digest. The search went back from the last digest, and never looked at later volumes.

**The fix.** For a key that has both a digest and a time, the search also goes on from that time. `floor.pml` fails without that, as `SEARCH_ENDS_AT_DIGEST`.
