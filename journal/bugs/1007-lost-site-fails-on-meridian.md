# 1007. `lost-site` misses its marks on Meridian, and at 10 million an hour timely acceptances go unpaid

- State: open
- Class: E
- Takes: the loss of a site, on a machine that is short of CPU
- Found by: a benchmark
- Tests: `TestALostSiteMeetsItsMarks`

**How it shows.** These are single runs of 30 s at 3120fa87, as 808 processes on an otherwise idle machine of 32 cores. The site falls silent at 10 s.

| Million an hour; seed | Paid in the next 5 s | Then paid within a second | Longest outage of a wallet | CPU a payment | Breaches |
|---|---|---|---|---|---|
| 2; 31956 | 99.6% | 82% | 5.4 s | 45 ms | None |
| 10; 31955 | 15% | 0% | 18 s, from before the loss | 25 ms | 11 of `timely_unpaid` |

The marks are 99%, 99% and 2 s. The audit named no loss of money. Those 11 were not traced.

**Cause.** A storm of dials, handshakes and listings after the loss, and the cost of the injector itself. [The journal](../lost-site.md) has the profiles, and what has been cut since.
One `timely_unpaid` was traced to a starved wallet that was deposed. Its payment was refunded on every hop, and both customers were told so.

**What remains.** The best run since, at 300,000 an hour on 16 shared cores, paid 100%, then 88.5% within a second, with an outage of 3.5 s. Runs that were starved before the loss still collapse. It has not been run again on 32 quiet cores.

**With credits that follow the beat.** [They](../credits.md#with-the-beat) have not been shown to close it: its test has no result since.
