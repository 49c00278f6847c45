# 110. Four accounts whose payments stall make a restarted wallet's other customers wait over two seconds

- State: open
- Class: E
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAFewAccountsThatStallDelayNobodyElse`

**Seen at ccfae1d** (unit test): "another customer's only payment waited 2.37s before its money was locked"; 1 of 1 run, 0.01 s. With one account it passes.

**How it shows.** A wallet has just restarted, so its window is 64 payments. Four accounts order 32 each, which lock and then stall. Another customer's single order waits until those are given up as stuck.

**Promise broken.** wallet.md: a customer that floods "is slowed or told `busy`, and nobody else is". threat-model.md lists this defect under "Known gaps".

**Cause.** `mayMove` (`gate.go`) gives an account as much as it leaves free, or an eighth. So four take 32, 16, 8 and 8, which is all. `newest` admits nobody to a full window, and `next` frees the places only after `maxTransit`.

**A way to fix it.** Let an account with nothing moving go a little beyond the window, from a small reserve. In real overload most accounts are such, so keep the reserve to a fixed part, and measure the overload runs again. Not tried.
