# 1501. On a busy machine, a failover or a power cut has a wallet refuse orders that it should only delay

- State: fixed
- Class: E
- Takes: a fault, on a machine with little CPU to spare
- Found by: an independent check
- Tests: `TestAFailoverAtTwoThirdsOfCapacityOnlyDelaysOrders`, `TestOnlyLatenessThatLastsNarrowsTheWindow`, `TestAStallTurnsNoOrderAway`

**How it showed.** `relay-lab bench amnesia --on corridor --seed 1505 --rate 10000000 --seconds 40`, on four cores, paid every order until the power cut. It then refused 4,052 as `busy`, and paid 88% from 29.3 s on, where the mark is 99.5%.
Seed 1521 at 6 million refused 7,192, most of them among the earlier faults, while the simulator ran on the same cores. With the cores to itself, and on a later commit, it refused none.
Seed 1543 at that rate refused 5,671 and missed five marks, with no other run of the check beside it, though the machine was busy. No run breached a check.

**Cause.** It was not the door, which we had suspected. In another run of seed 1505, none of the 25,298 answers of `busy` came from that.
11,148 were of batches that were refused unread, only because the machine was short of CPU. The rest had been taken, and ran out of time behind a window that the outage had narrowed, while newer orders went first.

**The fix.** [The throttle](../overload.md) does not narrow for the payments that a stall held up, serves the oldest orders first, and refuses only demand that is beyond what it has lately carried.
A batch is refused unread only while the wallet's own inputs keep waiting for over 0.25 s. There is room for 65,536 orders that have no slot yet, where 8,192 was under a second of a busy wallet's.

Seed 1543 at 6 million an hour then paid all 66,667 orders. It still missed one mark, with 97.2% paid within a second from 33.3 s on, while the backlog drained.
