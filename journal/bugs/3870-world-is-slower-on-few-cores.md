# 3870. Payments between continents are slower than they were, on a machine with few cores

- State: fixed
- Class: E
- Takes: distant ledgers on a machine that is short of CPU
- Found by: a benchmark
- Tests: `TestADistantLeaderIsSlowToTakeABeatUnasked`

**How it showed.** The median of `world` at 400,000 an hour on ten cores was 772 ms in one run, of whose CPU the host took 7%. It had been 531 ms before [the beat](../the-beat.md).

**Cause.** A leader that waited 1 ms for a CPU took the longest beat unasked, which a distant payment cannot afford. On five cores the median was 1,088 ms, and 732 with the beat turned off.

**The fix.** A leader with a distant peer waits for eight times that strain. On six cores the median fell from 1,154 ms to 741, and to about 620 after the first seconds. The host took 8% in the first of those two runs, and nothing in the second.
Five cores are less than the workload needs, and it still takes the beat there. On ten it passed just before the fix, with 530 ms, so ten show the bug only when something else takes their time.
