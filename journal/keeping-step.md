# Keeping step, and the cost of a quiet network

**The problem.** At 2 million an hour a `meridian` payment should cost half of the CPU that it did at 701b10d5, with no worse a p99. Seven notaries each vote in their own time, so each hop's leader is woken up to seven times, and keeps seven Merkle paths.

**The decision.** Wallets' batches and notaries' rounds leave on beats that are counted from 1970 (`flow.Batcher`). Nodes whose clocks agree then keep step without a message, and a wallet's beat comes half a gap before the notaries'.
**The goal is missed, in CPU and in delay.** Longer waits bought too little, and were not kept.

`meridian` at 2 million an hour for 8 s, seed 16461, on 32 cores, one run of each in this order, with receivers accepting by ID. All passed their audits.

| | CPU a payment, ms | Of that, replicas; notaries | p50; p99, ms |
|---|---|---|---|
| 701b10d5 | 25.6 | | 37; 64 |
| 24c26c46, which keeps step | 17.8 | 9.7; 3.9 | 51; 133 |
| … with entries 8 ms apart and not 4, in bursts of 2 and not 4, and a notary's beat of 15 ms and not 3.75 or 7.5 | 16.4 | 9.1; 2.9 | 64; 142 |
| … and entries 14 ms apart, and lazy messages, such as the third replica's appends, held for 60 ms and not 25 | 14.7 | 7.7; 2.9 | 81; 152 |

The last two rows change only `entryGap`, `entryBurst`, the notary's `busyRate` (to 1,200) and `LazyDelay`. In so short a run the first second, which is the slowest, may set the p99. But the median is worse too, and we have not traced why.
On another VM 0f8143a6 had 59 and 239 ms, so it is older than the beats.

## What keeping step gains

**It is small, and the runs do not separate it well from noise.**

| Run | Before | After |
|---|---|---|
| A quarter of Meridian with four notaries, two networks at once on four starved cores, this change alone: CPU a payment; the notaries', ms | 4.33; 1.17 | 4.14; 1.03 |
| `meridian` at 2 million an hour, de22f3a1 and fd83cee7: CPU a payment, ms | 17.6 | 18.3 |
| … the connectors', which it does not touch | 1.52 | 1.64 |
| … the disk's flushes a second; p50, ms | 6,347; 48 | 5,549; 54 |
| `meridian` at 66 million an hour on a busy host, where both failed: CPU a payment, ms; paid | 1.50; 86% | 1.45; 90% |

We did not measure `world`, whose p99 has no margin. By our sum a payment there waits about a millisecond longer.

## Other designs

| Design | Result |
|---|---|
| Pack the network onto 14 of the 32 cores, so that fewer go cold | 18.2 to 16.2 ms, and 17.7 to 16.3, with a median 8 and 15 ms longer. Not kept. |
| Profile-guided optimization | Side by side, 4% less CPU on `corridor` and none on the small Meridian. It costs a whole second build, of six CPU-minutes. Not kept. |
| Find a type's plan, and a message's maker, without a map | The maps were about 1% of all CPU, in misses of the cache. Kept, and not timed alone. |
| A leader visits every stream only when one has a backlog or a notice due | That was 0.5% of all CPU. Kept, and not timed alone. |
| Let middle hops settle later | A payment is paid only when every hop has executed, so this is delay too. Not built. |
| Write an answer's row only if its offer has not ended within 40 ms | It would save one entry in eleven, but an accept would take until the payment's end and not one commit. Not built. |

## What stands in the way

A profile of the whole machine, kernel included, is flat. These are shares of all CPU, with other programs running beside.

| | 2 million an hour | 36 million, overloaded |
|---|---|---|
| Replicas; notaries; wallets; connectors; the driver | 45; 26; 14; 11; 5 | 40; 15; 22; 19; 5 |
| Sending on sockets | 8 | 7 |
| Replicas' syncs, with their witnesses | 7 | 4 |
| Going to sleep, and Go's monitor thread | 13 | 7 |
| Allocating; looking up in maps | 7; 7 | 8; 8 |

A quiet payment is about eleven entries, each synced on two replicas at once, and 31 votes that are each sent and read alone. Nearly all of it runs with cold caches.
To halve that without delay needs fewer messages: for instance, one member gathering the votes for ledgers that are near, and the receiver's record riding in the last `Prepare`.
