# 1010. Above its top rate, `meridian` collapses and holds money too long, and 142 other breaches were not read

- State: open
- Class: A
- Takes: a demand beyond the machine's capacity, for most of a minute
- Found by: a benchmark
- Tests: `TestADemandFarAboveCapacityBreaksNoPromise`

**How it showed.** At 83 million an hour, [one run of 23135f57](../final-figures.md#the-collapse-at-83) had 215,943 breaches of `held_too_long`, and 142 whose names were lost with its record.

**Cause.** Not traced. The class is a guess: [a collapse on separate machines](2101-uneven-machines-collapse.md) had only `held_too_long` and `timely_unpaid`, in much the same ratio.
