# 3870. Payments between continents are slower than they were, on a machine with few cores

- State: open
- Class: E
- Takes: distant ledgers on a machine that is short of CPU
- Found by: a benchmark
- Tests: `relay-lab bench world --rate 400000`, on ten cores

**How it showed.** The median was 772 ms in one run, of whose CPU the host took 7%. It had been 531 ms before [the beat](../the-beat.md). On 32 quiet cores, `world` passes at five times that rate with a median of 528 ms.

**Cause,** not traced. A strained leader may keep a beat that its distant payments cannot afford.

**What to do meanwhile.** Try `beat = '1ms'` on such ledgers' replicas.
