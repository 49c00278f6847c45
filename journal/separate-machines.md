# The new design on separate machines

**The problem.** The redesigned data path had run only on one machine, where nothing loses power and 32 cores bound the rate.

## The questions

Each was written before its machines were borrowed.

1. Does [the power-cut test](many-machines.md#power-cuts-and-partitions) pass three times, at 55 million an hour on 124 cores? One machine can neither carry that rate with room to recover, nor lose power in part.
2. Does `national` pass for five minutes at 100 million an hour on 256 cores? What does it carry on fewer, what limits it, and what does a payment cost? Its 4,700 processes do not fit on one machine.
3. Does `lost-machines` pass there?
