# 1861. A connector's escrow with a far expiry can be paid twice

- State: fixed
- Class: A
- Takes: a connector whose `max_hold` is longer than the horizon, a sender that asks for so much, and a repeat of the `Prepare` a horizon later
- Found by: the independent trial of the horizon
- Tests: `TestAConnectorsPrepareThatWouldOutlastItsRecordIsNotPaidTwice`

**How it shows.** The ledger takes the same `Prepare` again, and its payee claims with the same signature. We showed that with a ledger alone. Our wallets never ask for more than two hours, and `max_hold` is one by default.

**Cause.** A slot with a trail has no digest, since the floor waits for its expiry. But the floor waits for three hours at most.

**The fix.** The ledger refuses such a `Prepare` as `too_much_time`. Entries from before its first mark are applied as they were. `floor.pml` fails without that, as `ANY_EXPIRY`.
