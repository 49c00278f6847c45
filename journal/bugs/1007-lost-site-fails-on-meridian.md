# 1007. `lost-site` misses its marks on Meridian, and at 10 million an hour timely acceptances go unpaid

- State: open
- Class: E
- Takes: the loss of a site, on a machine that is short of CPU
- Found by: a benchmark
- Tests: none

**How it shows.** These are single runs of 30 s at 3120fa87, as 808 processes on an otherwise idle machine of 32 cores. The site falls silent at 10 s.

| Million an hour; seed | Paid in the next 5 s | Then paid within a second | Longest outage of a wallet | CPU a payment | Breaches |
|---|---|---|---|---|---|
| 2; 31956 | 99.6% | 82% | 5.4 s | 45 ms | None |
| 10; 31955 | 15% | 0% | 18 s, from before the loss | 25 ms | 11 of `timely_unpaid` |

The marks are 99%, 99% and 2 s. The audit named no loss of money. Those 11 were not traced.

**Cause.** Not traced. Even the slower run used about 25 cores, and over two fifths of that was the connectors'. Plain `meridian` takes 18 ms a payment at that rate. So first profile the waiting nodes, and their sounding of replicas.
