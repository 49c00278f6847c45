# 4081. When a connector loses three quarters of its CPU at the top rate, under 15% of that rate is sometimes paid

- State: open
- Class: E
- Family: overload
- Takes: universal payments with deadlines of 4 s, and a sudden loss of CPU
- Found by: the simulator
- Tests: `TestAConnectorThatIsStarvedAtTheTopRatePaysFifteenPercentOnEverySeed`

**How it shows.** Of 4,800 orders in 12 s, 720 are wanted. Ten seeds paid 378 to 913, and three missed. The one seed that CI runs pays 722. On that one no connector loses money.

**Cause, as far as it is traced.** The 300 payments that were under way take 3 s, and their lane passes for stalled. Its line is then excused for 10 s, so orders wait for most of their time before they begin. Payments that fail also earn credits, and so let more in.

**What was tried.** With the excuse ending in a second once such a lane moves slowly, and no credits for a payment that fails, the same seeds paid 703 to 916. Either alone left one under 430. That was not kept, since there was no time to try it on loads with many refusals.
