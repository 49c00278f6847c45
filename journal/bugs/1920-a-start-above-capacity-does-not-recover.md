# 1920. A network that starts a little above its capacity pays far less than it can

- State: open
- Class: E
- Family: overload
- Takes: a steady demand beyond the machine's capacity, from the first second
- Found by: a benchmark
- Tests: `TestAStartJustAboveCapacityRecovers`

**How it showed.** On a VM whose host took about one core of 32, 9f330a19 paid 42% of `meridian` at 54 million an hour, and did not recover within the minute. Minutes later, with the host quiet, it paid all of 48 million.
`corridor` at 82 to 90 million paid 60 to 73%, and its median swung between 0.1 and 1.7 s. No audit found a breach. [The journal](../three-times.md#with-the-throttle) has the runs.

**Cause.** [Counts showed five loops](../above-capacity.md) in which lateness made more work or needless refusals, and those are removed. This stays open until the run above has been repeated on a quiet machine.

**With credits that follow the beat.** A start above capacity [collapsed](../credits.md#with-the-beat) while the credits' target grew on a strained machine, and that is gone. On ten cores such a start then paid 61% and not 49%. Its own test, on 32 cores, was not run.

**With credits.** Its own test has not been run again. On ten cores, [a start a little above capacity](../stalls-and-surges.md#what-failed) paid about 70% of what was offered, and was late for its first 5 to 7 s.

**At the last check.** It is not shown to be closed: its test needs 32 quiet cores, and has no new result.
