# 2101. On uneven machines Meridian collapses at 55 million an hour, and refunds come over a minute late

- State: open
- Class: B
- Takes: a high load, while a notary and some hubs' leaders lose a third to a half of their machines
- Found by: a benchmark
- Tests: `TestMeridianOutlastsNoisyNeighbours`

**How it shows.** [The last run of the power-cut test](../separate-machines.md#why-runs-3-and-4-failed) fell behind before its first fault, and paid 46%. No money was lost, and no answer was wrong.
But 90,859 escrows were held too long, some by 70 s, and 57 timely acceptances were not paid.

**The cause** is known only in part. A starved leader keeps the lead, and wallets answer late votes by founding more committees on the same notaries. Why one hub held escrows for so long was not traced.

Its test only imitates that, with spinning threads on one machine of 32 cores.

**Since then.** Wallets [no longer found committees on the same notaries](../notaries-behind.md), and hold back while those are behind. The test now scales its rate to the cores. On eight it paid 58% with no breach, in one run. It was not run there before the fix.
A starved leader still keeps the lead, and the run on separate machines has not been repeated.

**With credits.** Its test has not been run again. [One run of `outage` on separate machines](../where-the-time-goes.md#the-last-runs) did not collapse, and had no breach. How uneven those were is not known.
