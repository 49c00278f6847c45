# The beat

**The problem.** More machines did not carry more. A payment costs what its packets and wake-ups cost, and nodes batched those only once they were short of CPU. So `meridian` took 6.6 cores at 1 million an hour and 8.8 at 10 million, and `national`, which is ten such networks, passed a tenth of its target.

**The decision.** The network keeps a beat. Notaries choose it by the rate of answers, and tell the leaders, which tell their wallets. A leader makes one entry in each beat, at a phase of its own. A wallet holds its commands until just before that, and submits its answers when all other wallets do.
Connectors keep no beat: they hear from each ledger once in a beat, and so have no more to say. Claims, and answers near their deadlines, never wait. An operator may set the beat, but the one that follows the load is the default.

Leaders now also make [extra entries](extra-entries.md) between beats.

## The table

Each row is one audited run of 12 to 15 s with default settings, on ten cores of a shared machine whose speed drifts by 15%. Counts are for one payment, and the score is its CPU and 0.2 ms for each packet. The later rows also have [lines of credit](lines-of-credit.md), the notaries' gathered seals and cheaper ledgers.

| | Packets | Wake-ups | Syncs | CPU, ms | Score | p50; p99, ms |
|---|---|---|---|---|---|---|
| `meridian` at 10 million, with no beat | 13.4 | 9.6 | 1.55 | 2.82 | 5.5 | 334; 657 |
| … with the beat alone | 9.1 | 8.8 | 0.94 | 2.48 | 4.3 | 444; 740 |
| … with everything | 5.9 | 5.0 | 0.91 | 2.06 | 3.2 | 677; 3,395† |
| `ring-of-two` at 10 million, with the beat alone | 26.1 | 15.3 | 3.25 | 5.96 | 11.2 | It collapsed. |
| … with everything | 8.6 | 9.1 | 1.80 | 2.67 | 4.4 | 523; 850 |

† That run missed its marks: it was late from its second to its sixth second, while its host stole time, and we did not trace that. Its last three seconds had 490 and 740 ms.

## How long it is

| Load of one Meridian, an hour | Between entries | Between a wallet's submissions |
|---|---|---|
| Under 0.2 million | None | None |
| 2 million | 25 ms | 25 ms |
| 6 to 12 million | 100 ms | 100 ms |
| 12 to about 25 million, or less on starved machines | 100 ms | 200 ms |
| To about 60 million | 100 ms | 100 ms |
| More | 50 ms | 50 ms |

**Why notaries choose.** No node's own rate will do. A hub at 2 million has 370 commands a second, and must not wait long. A small ledger at 10 million has 60, and such ledgers make most of the entries. Only a notary sees nearly every payment. A leader takes the middle one of the notaries' words, and needs three, so one that lies or has just woken from a pause changes nothing.

**Why ledgers are out of step.** In step, a payment waits a whole beat at each hop, and all ledgers want the CPU at once. Out of step it waits half a beat. No choice of phases does better, since traffic goes both ways, and the two waits between a pair of ledgers add up to one beat.
The price is at the end: a payment is paid when its last hop has settled, which takes 60 ms of a beat of 100. The p99 is about six and a half beats.

**Why hubs have no shorter beat.** On paper the best beat goes with the root of an entry's cost over the payments that wait for it. A hub has eight times the payments and five times the cost, so the two come out nearly equal.

**Why answers may wait twice as long.** By the same sum, since a payment waits for six ledgers and for one committee.

**Why no bound changed.** A ledger's beat is at most two fifths of the `commit` that it publishes, and never over 100 ms. A strained leader already waited 84 ms within that bound.

## A set beat, against one that follows the load

| `meridian`, p50; p99 in ms | Follows the load | Set to 100 ms |
|---|---|---|
| Lone payments | 16; 58 | Not measured |
| 2 million an hour, on 32 cores | 108; 167 | 409; 631, on `small` |
| 95 million, on 32 cores | 315; 561, measured with the 50 ms that it now chooses | 565; 1,017 |

A set beat costs less at a low rate, and has no ramp to get wrong. It suits an operator who knows the load, and pays for cores rather than for delay.

## At full size, and under faults

Each is one audited run, on 32 quiet cores unless it is `national`.

| | Result |
|---|---|
| `national` at 100 million, on 288 cores | 6.75 packets and 3.15 ms a payment, against 28.9 and 6.8. It paid 99.5%, and 89% within a second, which misses its mark. |
| `regional` at 30 million | Prompt for 20 s, with a p99 of 730 ms. It then tipped over. |
| `meridian` at 2 million; lone payments | A p99 of 165 ms; a median of 21 ms |
| `world` | A p99 of 1,145 ms, within its mark |
| `race`, `slow-ledger` and `treachery`, at the longest beat | They pass. |
| `brink`, at the longest beat | It fails, [as it did before the beat](bugs/1500-restarted-wallet-misses-timely-accepts.md). |

## What each change gains by itself

| Change | Measured on | Before | After |
|---|---|---|---|
| The beat | `meridian`, 10 million | 13.4 packets, 0.38 entries | 9.1, 0.14 |
| | `corridor`, 40 million, at 100 ms | 426 µs; p50 100 ms | 392 µs; 298 ms |
| A notary's strain lengthens it | `small`, 3 million on three cores, twice each | 16 and 26 packets; p99 2.4 and 5.0 s | 9.4 and 9.5; 1.1 and 0.8 s |
| Ticks and heartbeats fall on it | `small`, 2 million, set to 100 ms: the replicas' part | 5.3 wake-ups, 4.0 packets, 1.32 ms | 4.0, 3.6, 1.12 ms |
| Answers wait two beats | `small`, 2.5 million | 8.4 packets, 2.37 ms; p99 600 ms | 7.3, 2.03 ms; 665 ms |
| | `ring-of-two`, 6 million | 18.1 packets; p99 650 ms | 15.2; 725 ms |
| 50 ms once batches are full | `meridian`, 95 million, 32 cores | 885 µs; p99 1,017 ms | 853 µs; 561 ms |
| The kernel sees cuts, in place of pings | `ring-of-two`, pings and their answers | 2,300 packets a second, at 6 million | 1,000, at 11 million |
| A serving end probes its idle links seldom | An idle `meridian` | 16,700 TCP segments a second | 10,800 |

The last two rows have prices. A proxy that ends TCP hides a cut from the kernel, so behind one a cut took up to 6 s to notice, and not 0.65. Each write now says which ports its sender sees, and a link whose two ends see different ones pings as before. So does one that carries universal payments. A proxy that keeps both ports still hides a cut for 6 s. `cuts` on `small` passed both ways, with a p99 of 895 ms against 1,469, in one noisy run each.
And a connector or a notary keeps a dead wallet's idle link for two minutes.

## What failed, and wrong guesses

- **The rate alone is a trap.** A starved network passes few payments, so the beat stayed short, which kept it starved. We then counted a notary's rate more under strain. That mended one machine of three cores, and `regional` at 30 million still collapsed, to 650 payments a second, where a set beat paid 97%.
  Notaries have a larger share of a crowded machine, and felt no strain. Now a strained leader takes the beat unasked, and tells them.
- **We took a longer beat to be always cheaper.** At 95 million it was dearer, and the notaries allocated 103 times a payment against 63. We think that its bursts make votes late, and did not trace that.
- **The beat made work by itself.** A wallet's front end sends an acceptance again if the core has not sent it within 250 ms. With a beat, a wallet that was 150 ms late did so, and each repeat cost whole certificates. It now does that so soon only near the deadline.
- **Our counts missed a third of the traffic.** An idle Meridian made 2,200 writes a second, and sent 16,700 segments. The rest were TCP's keep-alives, from both ends of 12,000 links between wallets and connectors.
- **A leader that leaves its callers unread between entries** was in the first trial, and saved a quarter of the wake-ups at 2.5 million. It was not built. A wake-up costs 56 µs, so at 10 million it could save 3%, and it would delay claims, pings and the opening of windows.

## What stands in the way

- **The fixed cost.** At 100 ms a Meridian takes about 3.5 cores whatever it carries, if a payment's own cost is 0.8 ms. Each entry is five packets, three syncs of the log and three of its witness, and about 17 wake-ups.
  So `regional` asks one disk for 9,600 syncs a second. At 30 million on 32 cores it was prompt for five seconds, tipped over with 18% of the time spent waiting for the disk, and did not recover.
  A starved leader now lets a beat pass while it waits for a commit. In a test that halves its entries. With its data in memory, `ring-of-two` at 11 million on ten cores took 9 s to recover from 3 s without CPU, even before that.
- **At 2 million a Meridian costs as much as at 10,** since a p99 of 250 ms allows a beat of only 25 ms.
- **Universal payments gain little.** They pass no notary, so there is a beat only under strain, and every claim makes an entry.
- **Distance turns the beat off** below 6 million, since `world` has no time to spare.
- **Three things still decide when work leaves:** the beat, a crowded node's doze between rounds, and the holding of a connector's quiet news. The doze is all that batches universal payments, so it stays.
  Under the beat it may only add delay. Without it, and with a strained leader's gap at 40 ms and not 84, `small` at 38 million had a steady p50 and p99 of 220 and 335 ms against 275 and 440, for the same CPU. Its first second was worse, and the second pair of runs was spoiled by other work.
