# 3426. Many atomic payments with one deadline are refunded late

- State: open
- Class: E
- Family: overload
- Takes: some 25,000 unanswered payments with one deadline
- Found by: an independent trial
- Tests: `TestManyPaymentsWithOneDeadlineAreRefundedInTime`

**How it shows.** On four cores, 25,000 such payments were refunded up to 4.9 s after their deadline, and the bound is 2 s. On two busy cores, the test had 21,877 beyond the bound, and the last at 5.6 s. All the money came back.

**Cause.** It is not traced. Wallets limit how many payments are under way, but not how many fall due at once, and each needs its observations, its verdict and a refund on every hop.

[2740](2740-starved-nodes-settle-late.md) is the same lateness, when notaries are short of CPU.
