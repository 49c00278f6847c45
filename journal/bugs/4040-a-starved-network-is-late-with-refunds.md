# 4040. A network with a fraction of the CPU that it needs refunds late, and misses some timely acceptances

- State: open
- Class: B
- Takes: a sudden load on machines that have under half of the CPU that the beat itself needs
- Found by: a benchmark, a review (K15), and an independent trial
- Tests: `TestANetworkThatIsFarShortOfCPUSettlesInTime`, `taskset -c 0-2 relay-lab bench meridian --rate 4000000 --seconds 20`

**How it showed.** On three cores, `meridian` paid 7% of its orders. 1,102 escrows were refunded up to 4 s too late, and one acceptance that was signed 612 ms before its deadline was not paid. At 2 million those were 209 and 5. Every hop of every payment ended alike.
`regional` twice gave no verdict for 30 s on 32 cores of which the host took over a quarter, before the beat had its present form. Those histories were not kept.

**Cause,** partly traced. In the runs on three cores the notaries did not stall: verdicts took 1.5 s. All the slowest payments waited at one hub, for 10 s. Its leader has the same share of the machine as each of 119 other replicas, and a tenth of all the escrows.
It then handed over to a follower that seemed much quicker, and the lead came back 3 s later.
The first second had let in 857 payments, and the network then paid under 150 a second. Lateness made most of the work: of 132 packets a payment, 14 were `Room`, 16 were ledgers' questions and their answers, 12 were consensus, and 11 were proposals.

**What to do meanwhile.** Give a Meridian [four cores or more](../../docs/scale.md#how-much-each-role-needs), and keep hubs' replicas off crowded machines.

**A collapse with no way back.** An independent trial offered 15 million an hour to a sparse network of about 100 ledgers with one very busy wallet, on 32 cores of which the host took 29%. After a minute it paid 4% of that, until the load ended. 6,041 escrows settled up to 5.5 s late, and senders heard up to 42 s late. With 11% taken, it stalled for 10 s and recovered.
That was release 4.3. It was not traced, and its record is not at hand. Like the two stalls of `regional`, it counts as a hang until it is explained, and it may have another cause than the runs on three cores.

**Since then.** One cause of such collapses [is fixed](7960-sparse-lanes-keep-a-network-late.md). `ring-of-two` at 7 million on seven busy cores still stayed late in one run, with no breach.
Two costs remain. Heartbeats, entries and heads cost about as much a second however few payments pass. And once votes are late, blocks fill: on starved members a full one took 1 to 2 s to be proposed and to arrive, so rounds failed, and two heights took 10 s. With the load gone, such blocks took 100 ms.

**The test** repeats only the run of `meridian`, at the same rate for each core. On four busy cores it paid 28%, and failed with 829 escrows held too long and 2 timely acceptances unpaid.
