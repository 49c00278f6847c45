# 1007. `lost-site` misses its marks on Meridian, and at 10 million an hour timely acceptances go unpaid

- State: open
- Class: B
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

**With the beat.** These are single runs. Half of the payments are universal, and a payment costs three to four times what it does in plain `meridian`.

| Network; cores; million an hour | Code | Paid in the next 5 s | Then within a second | Longest outage | Breaches |
|---|---|---|---|---|---|
| `meridian`; 32; 40 | 9966010b | Missed; 75% of the whole run | Missed | 13.0 s | None |
| `meridian`; 32; 27, with its data in memory | Fewer echoes | 87% | 78% | 4.7 s | None |
| The same | And the fix of [bug 4120](4120-a-demotion-stalls-every-ledger.md) | 89% | 100% | 3.0 s | None reported |
| `small`; 10; 11 | Fewer echoes, and quicker hand-overs | 91% | 65% | 2.32 s | None |
| `small`; 10; 11 | And the fix of [bug 4120](4120-a-demotion-stalls-every-ledger.md) | 100% | 100% | 2.01 s | None |

At 40 million Meridian's nodes would need all of 32 cores before the loss. A profile of `small` is flat: claims make entries between beats, waiting nodes take two fifths of the connectors' time, and the injected delay adds a wake-up to each packet between sites.
Of an outage of 2 s, the payment that was under way has 0.4, the election 0.75, and the takeover with its first payment the rest.

**The leader waited for a dead wallet as if it were starved.** On a full machine that added 0.6 s in the one run that we traced, and could add 4 s. It [no longer does](../a-fault-at-peak.md#a-lost-site), if that wallet's machine acknowledges nothing.
Before that change, `small` at 6 million an hour met every mark when it had the CPU, with an outage of 1.76 s, and had 2.85 s when it did not. Meridian has not been run since, so it stays open.
