# The generator of workloads

**The problem.** Every published figure came from a generator in Python that was not in the repository, and three scripts here derived more workloads from it. Nobody else could reproduce a figure.
It also made 15,000 payments a second, so ten million would have taken over ten minutes.

**The decision.** It is ported to Go, in [`lab/workload/generate`](../lab/workload/generate), with Python's own random numbers. A seed therefore gives the very payments that it gave before,
so the new workloads are exactly as hard as the old, and each seed that a page names still holds.

| Seed | Rate, and length | Workloads compared | `payments.csv` is the same bytes, and the other three files the same JSON |
|---|---|---|---|
| 1 | 400,000 an hour, 20 s | all 35 | 35, after two mistakes were mended |
| 2 | each one's own | 34: all but `national` | 34 |
| 3 | 72,000, 7 s | all 35 | 35 |
| 41 | 9 million, 11 s | 34: Python's `lone` fails at that rate | 34 |
| -5 | 1 million, 33 s | all 35 | 35 |

The only differences are that a `from_ms` of 0 is left out, and that a ring's marks have its own name where they had `meridian`. Since the input is the same, we did not compare runs of the two.
`testdata/digests.txt` pins the first row.

## Options

| Option | |
|---|---|
| Copy the Python into the repository | A clone would need more than Go, and it is too slow. |
| A port with Go's own random numbers | This was the plan. To show that it is as hard takes statistics and many paired runs, which cannot see a rare difference. Old seeds would mean nothing. |
| **A port with Python's random numbers** | It costs 60 lines round a library's Mersenne twister, and each recipe must draw in the old order. |

The exact comparison paid at once. It found that we rounded a link's capital for each connector, and not once, which changed the griefers' amounts by a few cents. It also found a tie between two committees broken the other way.
No statistic would have shown either. We feared that `pow`, `exp` and `log` would differ from C's in the last bit and move an amount. They moved none in over 8 million payments on x86-64. Other processors were not tried.

## Ten million payments

| Step | Measured | For ten million |
|---|---|---|
| Making `meridian`, `corridor`, `national` | ten million each, on one core | 40, 34 and 11 s; at most 4.4 GB |
| Reading the folder | ten million | 13 s; 3.9 GB |
| Playing | 524,000 paid, `corridor`, four cores | The driver takes 0.23 ms each: 2,300 s of CPU, by extrapolation. |
| Reading the replicas | the same: 63 s | 20 minutes on four cores, by extrapolation. Each replica is one stream. |
| The audit | the same: 37 s, 128 s of CPU, 1.0 GB live, 3.4 GB resident | 2,400 s of CPU and 19 GB live, by extrapolation. Meridian has half as many hops again. |

**No run of ten million was played or audited.** Only four cores were free. What we changed in the audit:

| Change | Gain by itself |
|---|---|
| A file is decoded, and its receipts and certificates checked, on all cores | It was one core for each file, and `corridor` has two wallets' files. No gain could be shown on so few cores. |
| `segmentio/encoding` decodes the JSON | 237 to 128 s of CPU. A line of a wallet's takes 2.9 µs for 13.7, a receipt 13 for 60, and an escrow 3.0 for 15. |
| The collector is asked to stay under 48 GiB | At that limit scaled down to this history and to Meridian's hops, 1,750 MiB: 3.4 to 1.9 GB resident, for a third more CPU. |

`goccy/go-json` was as fast. We passed it over because, as far as we know, its strings share memory with the line, which would keep each line alive. The experimental `json/v2` was about three times as fast as the standard package, not five.
Encoding gained under 2x with any of them, and was left alone. We had guessed that memory was no problem, from the live heap. It is the garbage of decoding that triples it.

The reading of replicas is now the slowest step, and will not gain from more cores on `corridor`, which has nine. Each replica's escrows are encoded as JSON only to be hashed. A digest of the wire encoding would be far cheaper, but it changes the history's format.

## The top rate

The search brackets the rate in short runs, and then steps down by 5% until three longer runs pass in a row. It never tries a rate again after that has failed, so it cannot pass by persistence. Near the top, chance decides:
on four shared cores, in runs of 8 s, `corridor` passed at 8.83 million twice and then failed, failed at 8.4 and 8.0, and was confirmed at 7.61, in 14 runs. A search without the confirmation would have said 16% more.

## The driver's batches

Once a batch was answered only after a commit, the driver's two calls at a time made orders and acceptances wait for each other's commits. It now sends the two apart, up to 32 calls of each, with a gap that follows the wallet's answers.
By turns on four noisy cores:

| | Two calls | Now |
|---|---|---|
| `tiny` with commits of 200 ms, p50 | 735, 929, 749 ms | 624, 719, 637 ms |
| `corridor` at 3.6 million an hour, data in memory, p50 | 271, 189, 154 ms | 242, 170, 165 ms |
| There, the nodes' CPU for a payment | 2.08, 2.18, 2.13 ms | 2.22, 2.26, 2.28 ms |
| `corridor` at 20 million, paid | 46.4%, 47.5% | 45.6%, 46.0% |

Two earlier pairs, with the data on a disk that other programs were using, had a p50 of 53 and 315 ms before, and 416 and 262 now. The run of 416 paid only 96%, and we did not find why.
The smaller batches cost the nodes about 5%, so a comparison with an earlier driver is slightly against the newer code.

## What is kept

`kept_bytes_per_payment` is the growth of the data folders less their reused logs. The 524,000 payments of `corridor` kept 17,903 bytes each, of 18,314 on disk. In a short run most records are still only in the logs, and it reads far too low.
