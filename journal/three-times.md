# Is it three times as fast?

**The problem.** The new data path had to reach three times the top rate of 701b10d5, on the same machine.

**The answer: [9f330a19](#with-the-throttle) shows 2.7 times for a minute on `meridian`, and misses three times on `corridor`.** Before the throttle, `meridian` had over three times for 20 s, as this table shows.

| Million an hour: passed; failed | 701b10d5 | New | Ratio of the passes | What the gaps allow |
|---|---|---|---|---|
| `meridian`, 20 s | 16; 18 | 66; 75 | 4.1 | 3.7 to 4.7 |
| `meridian`, 60 s | 16, twice; no higher tried | no lower tried; 60 and 66 | none | under 3.75 |
| `universal`, 20 s | 20; no higher tried | 66; 84 | 3.3, which may flatter us | under 4.2 |
| `corridor`, 20 s | 30; 40 | 78; 105 | 2.6 | 2.0 to 3.5 |

## Every run

*Old* is 701b10d5. *New* is 221504a7 with the change of fe1571d2, and lacks the fixes made after 221504a7. It ran with `--by-id`, since the old code has no tickets.
They ran in this order on one VM of 32 cores, an AMD EPYC of family 25, after 108 GiB of its memory had been written to. The first run only warmed the machine. All were audited, and none had a breach or a crash.

Both sides' folders came from the older generator in Python. In the search each step of the rate had its own seed, so two top rates need not share one.
*Waited* is how long the VM's CPUs waited for the host's, summed over a turn. A run with no figure shares its turn with the run above it. The old code does not report what is kept.

| Code | Workload, million/h, seconds | Seed | Passed | Honest paid, % | Within 1 s, % | In the worst 10 s, % | p50; p99, ms | CPU a payment, ms | Driver's | Disk, KB | Kept, KB | Waited, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| new | `meridian` 40, 5 | 16299 | yes | 100 | 100 | 100 | 212; 350 | 2.11 | 0.15 | 26.3 | 11.9 |  |
| old | `corridor` 30, 20 | 16305 | yes | 100 | 100 | 100 | 194; 370 | 1.57 | 0.13 | 14.1 |  | 4 |
| old | `meridian` 18, 20 | 16305 | no | 100 | 98.75 | 97.41 | 362; 1,014 | 4.93 | 0.35 | 32.8 |  |  |
| new | `corridor` 78, 20 | 16305 | yes | 100 | 100 | 100 | 178; 276 | 0.44 | 0.05 | 10.3 | 7.6 | 2 |
| new | `meridian` 54, 20 | 16305 | yes | 100 | 100 | 100 | 325; 558 | 1.57 | 0.11 | 20.0 | 14.0 |  |
| old | `corridor` 40, 20 | 16307 | no | 81.74 | 58.73 | 51.92 | 600; 4,874 | 1.66 | 0.13 | 15.0 |  | 2 |
| old | `meridian` 14, 20 | 16303 | yes | 100 | 100 | 100 | 239; 638 | 6.12 | 0.44 | 36.9 |  |  |
| new | `corridor` 105, 20 | 16307 | no | 44.10 | 18.96 | 11.44 | 615; 3,217 | 0.69 | 0.06 | 13.1 | 8.1 | 2 |
| new | `meridian` 66, 20 | 16307 | yes | 100 | 99.98 | 99.97 | 435; 730 | 1.32 | 0.09 | 19.8 | 13.6 |  |
| old | `meridian` 16, 20 | 16304 | yes | 100 | 100 | 100 | 287; 549 | 5.48 | 0.39 | 35.6 |  | 1 |
| old | `universal` 16, 20 | 16304 | yes | 100 | 100 | 100 | 126; 272 | 5.02 | 0.53 | 12.4 |  |  |
| new | `meridian` 84, 20 | 16309 | no | 88.07 | 64.35 | 62.43 | 816; 3,383 | 1.26 | 0.08 | 22.3 | 13.6 | 2 |
| new | `universal` 66, 20 | 16307 | yes | 100 | 100 | 100 | 328; 593 | 1.28 | 0.10 | 15.9 | 11.2 |  |
| old | `universal` 20, 20 | 16306 | yes | 100 | 100 | 100 | 191; 365 | 4.14 | 0.43 | 12.7 |  | 0 |
| new | `meridian` 75, 20 | 16308 | no | 99.11 | 88.45 | 76.67 | 640; 2,119 | 1.24 | 0.08 | 21.6 | 13.8 | 1 |
| new | `universal` 84, 20 | 16309 | no | 98.70 | 89.75 | 78.94 | 600; 1,649 | 1.09 | 0.08 | 18.5 | 11.5 |  |
| old | `meridian` 16, 60 | 16341 | yes | 100 | 100 | 99.99 | 330; 709 | 5.41 | 0.41 | 29.2 |  | 1 |
| new | `meridian` 66, 60 | 16341 | no | 93.81 | 82.64 | 66.20 | 699; 2,114 | 1.40 | 0.09 | 17.3 | 14.0 | 36 |
| old | `meridian` 16, 60 | 16342 | yes | 100 | 99.97 | 99.90 | 337; 812 | 5.40 | 0.41 | 29.6 |  | 2 |
| new | `meridian` 60, 60 | 16342 | no | 93.98 | 80.32 | 0.98 | 545; 10,564 | 1.65 | 0.10 | 18.0 | 14.2 | 13 |

## A wrong guess, and what is left

We expected the top rate of 20 s to hold for 60 s, or to need one step down. It needed more, and we ran out of time before the third pair, which would have tried 54 million.
We should have begun at 48 million, which is three times 16. **Run that first.**

**The run at 60 million failed worse than the one at 66, and we do not know why.** For ten seconds almost nothing was paid within a second. Senders were told `busy` 55,801 times and `ledger_slow` 2,704 times, where at 66 million none was told `ledger_slow`.
That looks like a stall more than a lack of CPU. The disk is one suspect, since [version 1's fell behind](earlier-figures.md#what-these-figures-do-not-show) in long runs. Checkpoints and the closing of segments are another.
The host was also somewhat busier in the new code's two long runs than in the old code's. We kept only these totals, so the next run should print its seconds.

Offered 105 million, `corridor` paid 46 million an hour, and 20 million within a second. So [it still collapses](collapse.md#the-second-cause-at-full-speed).

We did not run `universal` or `corridor` for 60 s, the old `universal` at a rate that fails, `--plain`, or `meridian` at 2 million an hour.

## Rounds 6 or 12 ms apart

[One run](one-loop.md#pacing-on-32-cores) had suggested doubling `periodPerWait` and `maxPeriod`. We ran 7e2f9955 by turns with and without that change, in this order, on another VM of the same kind. Receivers accepted by ticket.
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

**We chose 12,** in fe1571d2. The pair of seed 16202 says nothing, since the host was busy for one side only. In the other two a payment cost 16% and 11% less, and more were paid. The price is a longer delay at a middling load, as `chaos` shows.

With 12, `flood` met all eleven marks. With 6 it missed two, with 89.74% and 98.39%. Both runs failed their audit, with 4 breaches at 6 and 5 at 12, all of them `attack_missed`: some of the attackers' traffic was never answered.
Each attack lasted 5 s in place of 30, which may be why. We did not check that at full length.

## A minute at 48 million an hour

By turns on another machine of the same kind, with seeds 2901 to 2903. All six runs passed, with no breach.

| | Offered | p99, ms | CPU a payment, ms | Disk a payment |
|---|---|---|---|---|
| 701b10d5 | 18 million an hour for 20 s | 969; 574; 823 | 4.87–4.97 | 33 KB |
| 6eadf2b1, `--by-id` | 48 million an hour for 60 s | 434; 490; 491 | 1.71–1.73 | 17 KB |

The new code did not stall in any second. The old code passed 18 here, so three times its rate is 54 or more, and that is still to be shown for a minute.

## With the throttle

701b10d5 and the new code ran by turns, in this order, audited, the new with `--by-id`. Each workload had its own VM of 32 cores. 1d6509c3 and 9f330a19 have the same programs. No run had a breach.
The new side stepped down after each failure, and never up. **So 54 million was tried only while the host was busy, and the old code failed too.** The old `meridian` ran for only 20 s, to save time.

| Code | Workload, million/h, seconds | Seed | Passed | Honest paid, % | p50; p99, ms | CPU a payment, ms | Kept; written, KB | Waited, s |
|---|---|---|---|---|---|---|---|---|
| 701b10d5 | `corridor` 20, 4, to warm the machine | 19231 | yes | 100 | 176; 284 | 1.92 | | 194 |
| 701b10d5 | `corridor` 30, 20 | 19231 | no | 91.6 | 459; 2,907 | 1.80 | | |
| 1d6509c3 | `corridor` 90, 20 | 19231 | no | 59.6 | 726; 3,703 | 0.66 | 7.9; 19.8 | 81 |
| 701b10d5 | `corridor` 30, 20 | 19232 | yes | 100 | 287; 512 | 1.64 | | 57 |
| 1d6509c3 | `corridor` 86, 20 | 19232 | no | 72.7 | 782; 3,592 | 0.60 | 7.8; 19.8 | 42 |
| 701b10d5 | `corridor` 30, 20 | 19233 | yes | 100 | 315; 505 | 1.65 | | 86 |
| 1d6509c3 | `corridor` 82, 20 | 19233 | no | 69.5 | 741; 2,345 | 0.64 | 7.8; 19.3 | 98 |
| 701b10d5 | `meridian` 18, 20 | 19241 | no | 64.1 | 1,213; 5,199 | 8.56 | | 66 |
| 9f330a19 | `meridian` 54, 60 | 19241 | no | 41.9 | 1,030; 6,899 | 3.97 | 14.6; 35.8 | 106 |
| 701b10d5 | `meridian` 18, 20 | 19242 | yes | 100 | 355; 596 | 4.86 | | 1 |
| 9f330a19 | `meridian` 48, 60 | 19242 | yes | 100 | 280; 486 | 1.71 | 14.3; 33.9 | 2 |
| 701b10d5 | `meridian` 18, 20 | 19243 | yes | 100 | 384; 653 | 4.97 | | 4 |
| 9f330a19 | `meridian` 48, 60 | 19243 | yes | 100 | 354; 635 | 1.76 | 14.2; 33.6 | 4 |

**The host does not explain how badly the run at 54 million failed.** It took about one core of 32, and the network paid 6,300 a second and never recovered.
Besides 487,666 orders refused as `busy`, 30,514 ended as `over_limit` and 7,043 as `no_liquidity`. Connectors and wallets spent three times their usual CPU for each payment made.
That resembles [the pauses and repeated proposals](overload.md#the-second-cause-of-the-collapse) of the earlier collapse, and is not traced. It is [bug 1920](bugs/1920-a-start-above-capacity-does-not-recover.md).
We had no time to run `lost-site` or `world`.

## Did the throttle lower the top rate?

**We found no rate that the old gate (b1c756a2) carried and the throttle did not.** But the old gate ran only at rates that it failed, so a loss is not ruled out. Above capacity the throttle paid less of `corridor` in the quietest pair.

**The decision** (1d6509c3). For its first 3 s of traffic a new throttle has room for half a second of its demand, unless work is late. The gain is small, and later runs on a VM tended to be faster anyway.
The runs lack that commit's rule that stuck work ends the allowance too.

*Room* is that change. *Steady* keeps the target of 0.8 s unless demand has risen by a quarter. *Near* keeps it unless demand is 1.5 times what is carried.
Runs with rates in place of a share were ended before their audits, and give thousands paid a second, in each 5 s. The others had no breach. All are in order, by ID.

| VM | Code | Workload, million/h, seconds | Paid | Waited, s |
|---|---|---|---|---|
| 1 | Old gate | `corridor` 95, 16 | 6.3, 5.3, 6.2 | 267 |
| | Throttle | the same | 15.4, 11.6, 7.9 | 198 |
| | Old gate | `meridian` 57, 20 | 7.8, 6.8, 3.7, 3.2 | 439 |
| | Throttle | the same | 8.4, 12.1, 3.0, 1.7 | 422 |
| | Old gate | `corridor` 95, 16 | 2.9, 11.9, 14.8 | 252 |
| | Always 0.8 s | the same | 4.2, 5.1, 8.0 | 805 |
| | Always 0.8 s | `meridian` 57, 20 | 4.1, 3.2, 1.1, 1.4 | |
| 2 | Old gate | `corridor` 95, 11 | 13.7, 17.0 | 23 |
| | Throttle | the same | 13.6, 17.5 | 26 |
| | Room, steady | the same | 13.6, 18.7 | |
| | Old gate | `meridian` 57, 20 | 10.8, 13.7, 13.0, 14.0 | 112 |
| | Throttle | the same | 10.1, 16.6, 15.2, 15.2 | 54 |
| | Old gate | `corridor` 95, 10 | 80%; p99 1,968 ms | 0 |
| | Throttle | the same | 65%; 4,564 | 6 |
| | Room, steady | the same | 78%; 4,404 | |
| | Room, steady | `meridian` 57, 20 | 14.0, 16.0, 15.7, 15.9 | |
| 3 | Throttle | `corridor` 78, 10, after 4 s of `meridian` 30 | Passed; p99 381 ms | 2 |
| | Room | the same | Passed; 384 | 0 |
| | Room, near | the same | Passed; 250 | |
| | Throttle | `meridian` 62, 15 | 15.2, 16.8, 16.2, and 13,809 open | 4 |
| | Room | the same | 15.2, 17.2, 17.2, and 6,686 | 2 |
| | Room, near | the same | 15.2, 17.3, 17.3, and 5,345 | |
| | Throttle | `corridor` 78, 10 | Passed; 377 | 0 |
| | Room | the same | Passed; 273 | 0 |
| | Room | `surge` on `corridor` 52, 24, on 12 cores, by ticket | Passed, with 87% of that rate within a second | |

The first VM's host often took half of its cores, so its runs say nothing. On eight crowded cores, twice by turns, `corridor` at 40 million paid 69 and 73% with the old gate, 55 and 38% with the throttle, and 69 and 59% with *room* and *steady*.

*Steady* and *near* were not kept. Neither was run on a real surge, whose margin is thin, and with *steady* the median in overload was 870 ms against 633. But *steady* passed the simulator's surges unchanged, and is the first thing to try again.
