# 4700. A connector that stalls first on a universal route of six hops keeps the sender's money for 78 s, where `treachery` allows 70

- State: open
- Class: E
- Family: griefers
- Takes: a connector that cheats, and connectors that may each be down for 8 s
- Found by: an independent trial
- Tests: `TestTreacherysLongestRouteExpiresWithinItsLimit`

**How it shows.** `relay-lab bench treachery --seed 54107 --seconds 100 --set "beat='200ms'"` met every mark, and failed with 15 `held_too_long`. In that seed C087 stalls, and it is the first connector of routes of six hops from L22.
A seed avoids it if no cheat is first on so long a route. Nobody loses money, and the refund is well within the order's `max_lock_ms`.

**Cause.** Only its payee can hand a universal escrow back, so the sender waits for the expiry. That is the last ledger's 1.9 s and five gaps of 15.25 s after the deadline, which is 78.15 s.
[Bug 9](009-gap-counts-one-message.md)'s fix lengthened the gaps, and left the workloads' limits as they were. [An earlier trial](../trial-of-the-beat.md) met the same thing on `small`.

The first run's record was not kept. In these three, every escrow that was held too long was a sender's, paid C087, began a route of six hops, and expired 78.15 s after the deadline.

| Code | Beat | Workload, of that seed | Held too long | By at most |
|---|---|---|---|---|
| ef12ca78 | 200 ms | All of it, at half the rate | 5 | 8.25 s |
| ef12ca78 | 200 ms | 11 s of L22's payments, and no fault but C087's stall | 13 | 8.25 s |
| f2ee2c13 | The default | The same | 20 | 8.16 s |

The first of them shared seven busy cores with another network, missed its marks, and had three `timely_unpaid`. Those were signed as all 40 leaders were killed. Their ledgers' wallets then had no news for over 4 s, against a failover's bound of 1.5 s.

**Wrong guesses.** We first suspected [the new way to decide a gathered batch](../a-quorums-pace.md), but every payment here is universal and needs no verdict. We also suspected that the shorter run made faults overlap, but one fault is enough.

**Options, none of them taken.**

- **A gap of 13.6 s** would fit. It would no longer cover a failover on each ledger and the connector's downtime, which is the case that this workload plays, and an honest connector could lose money.
- **A `max_lock` of 70 s** would refuse the fifth of its payments that need six hops, and the workload wants 98% paid.
- **A limit of 80 s** would loosen the test.

**The test** adds up the gaps that the workload's own connectors are given, and holds the sum to its limit.
