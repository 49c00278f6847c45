# What the defences cost

**Problem.** The defences against floods and lying committees may take at most a tenth of `meridian`'s highest rate. At 28 million an hour
they raised CPU by only 4%, but the median payment went from about 200 ms to 300, and runs failed when the host took back a little CPU.

**Decision.** The cost is mostly one defence, and we keep it: each ledger on a route checks the receiver's signature. The queues, windows and
pacing stay as they are, since changing them gained nothing. Two small savings went in. **They did not win the latency back, and the highest rate is
probably a little under nine tenths of what it was.** At 28.8 million the new code passes short runs, but is slower than the old at 32, and its median rises as they go on.
We have not found either's highest rate in runs of full length.

| Where the extra CPU goes | Share of the profile |
|---|---|
| Ledgers check the receiver's signature in each verdict (`Book.Sift`), at some 26 µs for each ledger on the route | 5.1% |
| Notaries queue each `Submit`, and look it up in the archive twice | 1.3% |
| Notaries take turns at checks (`nextInquiry`) | 0.8% |
| Notaries write an observation again to mark it as signed for | 0.6% |
| Nodes put inputs in the inbox, and charge links | about 1% |
| Ledgers count a payer's hops, which hashed the terms again | 0.5% |
| System calls, since a fuller machine makes larger batches | −3.5% |

That is 8 s of 26 million an hour at c8d4069, against 774206f, on every notary, replica and wallet and a fifth of the connectors: 147.7 s of CPU against 139.7.

**The latency is a wait for CPU, and belongs to no one stage.** Every stage grew by about the same factor, even the first, which ends before any ledger or notary is
involved. CPU a payment understates the new work, because [pacing](pacing.md) pays for some of it with larger batches. At 14 million an hour, on a machine with
CPU to spare, the new code was no slower.

| Mean ms, in those runs | Order | First hop | Other hops | Offer | Accept | First executed | All executed |
|---|---|---|---|---|---|---|---|
| 774206f | 6.5 | 35 | 74 | 5.5 | 5.4 | 67 | 22 |
| c8d4069 | 9.6 | 51 | 103 | 8.0 | 7.7 | 97 | 34 |

## Every run

All are `meridian` on 32 cores, by turns within each group. "Stolen" is the CPU-seconds that the VM waited for its host. A dash means that we did not record it.
No run from the third group on had a breach.

| Million/h, s, seed | Code | p50, p99 ms | CPU ms | Stolen | |
|---|---|---|---|---|---|
| 30, –, 1301 | 774206f | –, 4,923; –, 967; –, 1,033 | 4.06, 2.72, 2.79 | 177, 46, 49 | |
| | e3de465 | –, 4,478; –, 624; –, 4,497 | 3.48, 2.90, 3.19 | 98, 3, 69 | |
| 28, 20, 1302 | 774206f | 204, 366; 186, 318; 210, 337 | 3.01 | – | Ledgers 1.16, notaries 0.66 |
| | 048938c | 294, 499; 429, 1,057; 292, 509 | 3.12 | 3% in the second | Ledgers 1.25, notaries 0.70 |
| 28, 20, 1302 | c2f0adc, with no quantum, 8 MiB windows and no check in `Sift` | 497, 1,582 | 3.03 | 66 | **Failed.** The VM's first run. Ledgers 1.08 |
| | 774206f | 228, 388 | 2.97 | 14 | Ledgers 1.13 |
| | c2f0adc, with no quantum and 8 MiB windows | 373, 722 | 3.08 | 17 | Ledgers 1.20 |
| | c2f0adc | 486, 1,194 | 3.08 | 28 | **Failed** |
| 24, 14, 1302 | 774206f | 219, 378 | 3.38 | 17 | `profile.sh` was forking beside both |
| | 60a4b53 | 463, 1,578 | 3.55 | 35 | **Failed** |
| 26, 12, 1302 | 774206f, profiled | 211, 380 | 3.27 | 5 | Wallets 0.74 |
| | c8d4069, profiled | 303, 490 | 3.38 | 4 | Wallets 0.72 |
| 28, 11, 1302 | 774206f | 314, 573; 218, 364 | 2.94, 3.04 | 23, 3 | Wallets 0.68, 0.69 |
| | With three savings (below) | 418, 1,241; 308, 498 | 3.25, 3.14 | 26, 2 | The first **failed**. Wallets 0.65, 0.64 |
| | … and no sleep while input waits | 632, 2,548; 304, 508 | 3.29, 3.17 | 19, 1 | The first **failed** |
| | … or rounds up to 10 ms apart, not 6 | 328, 552; 305, 491 | 3.13, 3.15 | 3, 1 | |
| 32, 11, 1303 | 774206f | 471, 1,676; 329, 662; 284, 518 | 2.54, 2.61, 2.67 | 44, 22, 8 | The VM's first run **failed** |
| 28.8, 11, 1303, by turns with those | ad7d2a7, with the two savings that were kept | 439, 918; 398, 771 | 3.04, 3.05 | 23, 11 | Both passed |
| 14, 15, 1302 | 774206f; c2f0adc | 68, 132; 62, 112 | 4.41; 5.06 | – | On a machine with other work |

On 8 cores, 5 million an hour overloaded both: 774206f paid 84% at 5.66 ms each, and c2f0adc, in that VM's first run, 67% at 7.59.

## Options

| | Seen | |
|---|---|---|
| Copy a receipt into its event, instead of having the JSON encoder parse it again | That parsing was 1.5% of the profile. Wallets went from 0.02 or 0.03 ms below the old code's to about 0.05 | **kept** |
| Hash an escrow's terms once | At most 0.5% of the profile, which a run cannot show | **kept** |
| Charge a link only once it owes 8 KiB | As little, and a peer could leave without paying | no |
| No quantum in the inbox, and wide windows | Still far slower than the old code | no |
| Do not sleep while input waits | No change | no |
| Rounds further apart | No change | no |
| Add up the terms of one key in a batch of signatures | By arithmetic 3 to 4% of all CPU, since receivers' keys are wallets' and repeat. It needs a batch verifier of our own | not built |
| Skip the notary's second look-up if no page was filed since the first | At most 0.7% | not built |

Those marked "no" were a line or two each, and are not in the history.

**Wrong guesses.** We suspected the inbox's quantum together with the pacer's sleep, the notary's sync before it endorses, the wallet's admission, and
`Taken`. Only the first was tried directly. The others would each lengthen one stage, and no stage stands out.

**Not explained.** On `corridor` at 30 million an hour, ledger leaders used 0.95 of a core against 0.71, and ledgers wrote 8.4 kB a payment against 7.05. The signatures would
account for about 0.2 of a core there. We did not run it again. On `meridian` ledgers write what they did: 14.9 to 16.5 kB in runs that paid everyone, against 14.9 to 16.4.

## The limit on a peer

No peer was read faster than 16 MiB a second, which would stop one wallet near 10,000 payments a second on any server. The limit is now 8 MiB for each thread that the node
starts with, and at least 16. So nothing changes on a crowded machine, where a node has one thread or two. We have not run a wallet at such a rate.
