# 2740. If nodes suddenly lose nearly all their CPU, what is locked already settles late, and a timely acceptance can be refunded

- State: open
- Class: B
- Takes: other programs that starve every notary, or a whole network, for longer than payments have
- Found by: a benchmark
- Tests: `TestWhatIsLockedSettlesInTimeThoughNotariesAreStarved`

**How it shows.** This remains of [bug 1010](1010-breaches-in-a-collapse-were-not-read.md). With ten notaries on one core beside 25 busy loops for 20 s, 3,728 escrows settled up to 5 s too late. Nothing was lost, and no answer was wrong.
With all 470 nodes of `universal` on one core for 25 s, before that fix, 34 timely acceptances were refunded. In the three that we timed, the wallet answered no call until it had its CPU back.

**Cause.** Wallets stop locking within some 3 s. What they have locked by then is more than such notaries can decide in the 15 s that it has: their rounds take 1 to 3 s, and so do the log's blocks.
The brief lets a verdict be late on a network that is slower than assumed, and no rule at the door can foresee that.

**What was tried.** [A ration for the ledgers' repeated questions](../notaries-behind.md#what-failed) gained nothing that we could see. A starved notary's profile is flat.

**With credits.** Its test has not been run again. A run of `rush` with all 470 nodes on three busy cores showed the same signs: 106 escrows held too long, and 10 timely acceptances unpaid. Its record was not kept or read.

**At the last check.** It is not shown to be closed: its test has no new result, and nothing was changed for it.
