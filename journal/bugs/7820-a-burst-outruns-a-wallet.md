# 7820. A wallet that is short of CPU is late with part of a large burst of acceptances

- State: open
- Class: B
- Takes: some 50,000 acceptances in their last second, at a wallet with one thread
- Found by: a review of the fix for 7651
- Tests: `TestAllThePaymentsInFlightCanBeAcceptedInTheirLastSecond`

**How it shows.** This is what [bug 7651](7651-timely-acceptances-are-refunded-untraced.md) has left. Of 50,000 acceptances that fell due a second before one deadline, 11,854 were refunded on six shared cores, and about 19,000 on four. Before that fix it was about 25,000 on four. The receivers' wallet had one thread.

**Cause.** An acceptance costs the wallet about 10 µs, so the burst needs half of its second on a whole core. The driver keeps 32 batches of 1,000 open. In a trace the first 33,000 had left with 700 ms to spare.
Their calls were answered 200 ms later, when the ledger had saved them, and only then could the driver send the rest. Those met a collection of the wallet's heap, which took 540 ms on its one thread, and the settlement of the first.

**What to try.** Lend the wallet a second thread during a burst, as a notary has. Or hold the ledger's stream back altogether until the deadline has passed, except for replies.

**What to do meanwhile.** Give such a wallet cores of its own, keep enough batches open for the whole burst, or accept sooner.

**Two reports that are still not traced.** An independent trial of release 4.3 saw `timely_unpaid` in nine of 33 random workloads of overload and faults, and for one of 442 payments with two faulty notaries of seven. Neither its records nor its commands were kept, and we have not repeated them.
The first may be [bug 454](454-starved-automatic-receiver.md)'s kind, or have had the waits of 7651. Nothing says that the second had any overload. Each counts as a breach of promise 4 until it is explained.
