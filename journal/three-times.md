# Is it three times as fast?

**The problem.** The new data path had to reach three times the top rate of 701b10d5, on the same machine.

## Rounds 6 or 12 ms apart

[One run](one-loop.md#pacing-on-32-cores) had suggested doubling `periodPerWait` and `maxPeriod`. We ran 7e2f9955 by turns with and without that change, in this order, on 32 cores of an AMD EPYC of family 25. Receivers accepted by ticket.
*Waited* is how long the VM's CPUs waited for the host's, summed over a turn. A run of `chaos` or `flood` shares its turn with the run above it.

| Workload, million/h, seconds | Seed | Period | Passed | Honest paid | Within 1 s | p50; p99, ms | CPU a payment, ms | Waited, s |
|---|---|---|---|---|---|---|---|---|
| `meridian` 40, 6, to warm the machine | 16200 | 6 | no | 61% | | 906; 6,572 | | |
| `meridian` 70, 20 | 16201 | 6 | no | 54.99% | 33.21% | 907; 6,318 | 1.98 | 300 |
| `meridian` 70, 20 | 16201 | 12 | no | 65.92% | 48.44% | 825; 6,012 | 1.66 | 316 |
| `meridian` 70, 20 | 16202 | 6 | no | 46.67% | 26.00% | 937; 6,768 | 2.34 | 282 |
| `chaos` 15, 40 | 16202 | 6 | yes | 100% | 99.59% | 115; 711 | 5.20 | |
| `meridian` 70, 20 | 16202 | 12 | yes | 100% | 99.94% | 403; 753 | 1.22 | 1 |
| `chaos` 15, 40 | 16202 | 12 | yes | 100% | 99.36% | 137; 834 | 4.89 | |
| `meridian` 70, 20 | 16203 | 6 | no | 89.16% | 71.77% | 658; 2,744 | 1.50 | 5 |
| `flood` 10, 35 | 16203 | 6 | no | 100% | | 156; 4,610 | 8.56 | |
| `meridian` 70, 20 | 16203 | 12 | no | 96.10% | 87.67% | 611; 2,331 | 1.33 | 2 |
| `flood` 10, 35 | 16203 | 12 | no | 100% | | 127; 4,201 | 7.64 | |

**We chose 12.** The pair of seed 16202 says nothing, since the host was busy for one side only. In the other two a payment cost 16% and 11% less, and more were paid. The price is a longer delay at a middling load, as `chaos` shows.

With 12, `flood` met all eleven marks. With 6 it missed two, with 89.74% and 98.39%. Both runs failed their audit, with 4 breaches at 6 and 5 at 12, all of them `attack_missed`: some of the attackers' traffic was never answered.
Each attack lasted 5 s in place of 30, which may be why. We did not check that at full length.
