# The final figures

On one machine, for a minute, `meridian` passed at 74 million payments an hour and failed at 83. The last release passed at 16 and failed at 18.
The best passes differ by 4.6 times, and 74 is 4.1 times the rate at which the release failed. Each pass is a single run, so neither is a [top rate](../docs/bench.md#the-top-rate), which takes three.

**At 83 the network collapsed, with 216,085 breaches, of which 142 were not read.** The release had no breach when it failed.

These are all the runs, in order. Rates are in millions an hour. CPU and bytes are the nodes', for each paid payment.

| Commit | Seed | Rate | Passed | Breaches | Honest payments paid | p50, ms | p99, ms | CPU, ms | Memory, MB | Disks' growth, B | Kept, B | Written, B | Waited for the host, CPU s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 701b10d5 | 42001 | 18 | No | 0 | 262,692 of 300,000 | 1,132 | 4,768 | 5.39 | 15,713 | 28,652 | | | 105.9 |
| 23135f57 | 42001 | 66 | Yes | 0 | All 1,100,000 | 370 | 627 | 1.27 | 12,724 | 11,810 | 9,740 | 23,429 | 9.0 |
| 701b10d5 | 42002 | 16 | Yes | 0 | 266,644 of 266,667 | 340 | 667 | 5.44 | 12,891 | 28,887 | | | 1.2 |
| 23135f57 | 42002 | 74 | Yes | 0 | All 1,233,334 | 453 | 836 | 1.17 | 13,756 | 12,219 | 9,709 | 23,217 | 3.2 |
| 701b10d5 | 42003 | 18 | No | 0 | All 300,000 | 637 | 1,164 | 4.84 | 13,725 | 27,492 | | | 1.8 |
| 23135f57 | 42003 | 83 | No | **216,085** | 1,239,270 of 1,383,334 | 676 | 18,725 | 1.50 | 21,530 | 14,364 | 10,490 | 27,580 | 4.8 |

The host was busy in the first run, but the release failed at 18 on a quiet host too. The release does not report bytes kept or written. The 9.7 KB kept now misses the target of 6.

## The collapse at 83

For about 40 s the network paid 23,000 a second, at a p50 of 500 to 730 ms. The p50 then climbed to 2 s, and in the last 8 s it was 13 to 17 s. The rate paid fell to 510 a second.

Of the breaches, 215,943 were `held_too_long`. The script cut short the line that named the other 142, and deleted the record. So this run does not show that only limits on time were broken.
The cause of the collapse is not known either. Play this seed and rate again, and keep the folder.

## The method

The two commits ran by turns on one fresh VM of 32 cores (AMD EPYC) and 128 GiB, which held all the nodes and the driver. We wrote to 80 GiB of its memory first, and discarded no run.
Each side's rate rose 12% after a pass, and fell 12% after a failure. The newer generator made every folder, and each version audited its own runs. Receivers accepted by ID, which the release does without the flag.

    bin/relay-lab workload meridian w --seed 42003 --rate 83000000 --seconds 60
    bin/relay-lab bench w --by-id --out r
    lab/scripts/summary.py r

## Not measured

Time ran out before `corridor`, `universal`, `accounts`, `--plain`, a quiet network, the first baseline, `ilp-connector`, and any repeat of the passes above.
