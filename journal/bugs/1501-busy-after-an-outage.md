# 1501. On a busy machine, a failover or a power cut has a wallet refuse orders that it should only delay

- State: open
- Class: E
- Takes: a fault, on a machine with little CPU to spare
- Found by: an independent check
- Tests: none

**How it showed.** `relay-lab bench amnesia --on corridor --seed 1505 --rate 10000000 --seconds 40`, on four cores, paid every order until the power cut. It then refused 4,052 as `busy`, and paid 88% from 29.3 s on, where the mark is 99.5%.
Seed 1521 at 6 million refused 7,192, most of them among the earlier faults, while the simulator ran on the same cores. With the cores to itself, and on a later commit, it refused none.
Seed 1543 at that rate refused 5,671 and missed five marks, with no other run of the check beside it, though the machine was busy. No run breached a check.

**Cause.** Not traced. The likely one is the wallet's door, in `admission/door.go`: its pressure grows four times as fast while the queue grows and the wallet is busy, as it is while it works off an outage's backlog.
[The document](../../docs/wallet.md) says that a stall only delays orders.
