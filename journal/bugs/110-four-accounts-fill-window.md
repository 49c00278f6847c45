# 110. Four accounts whose payments stall make a restarted wallet's other customers wait over two seconds

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAFewAccountsThatStallDelayNobodyElse`, `TestACustomersSecondPaymentDoesNotWaitForStallersEither`

**How it showed.** A wallet has just restarted, so its window is 64 payments. Four accounts order 32 each, which lock and then stall. Another customer's single order waited 2.37 s, until those were given up as stuck.

**Cause.** An account may have as much of the window as it leaves free, or an eighth. So four took 32, 16, 8 and 8, which is all, and a full window admitted nobody.

**The fix.** While fewer than 32 accounts have payments moving, and fewer than the window has places, an account with none moving may have one beyond the window.
In real overload the window is shared by many accounts, so that adds next to nothing to the load.

**What it costs.** Up to 31 payments beyond the window. The overload runs were not measured again. Stallers with 32 accounts can still fill the window, or with as many as a narrower one has places. That is the threat model's "one person with many accounts".

**The tests.** The first failed with four accounts before the fix. It now passes with 1, 4 and 16, and is the case that first showed the bug.
