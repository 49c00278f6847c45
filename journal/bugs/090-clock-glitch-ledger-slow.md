# 90. After its clock is briefly ahead, a connector or wallet refuses payments for as long as it was ahead by

- State: open
- Class: D
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAConnectorTradesAgainOnceItsClockIsRight`, `TestANodeWorksAgainOnceItsClockIsPutRight`

**Seen at ccfae1d** (simulator): "ten minutes after the clock was put right: refused, ledger_slow by c", and "by B/wallet", 10 of 10 payments each; both tests fail, 1 of 1, 1 s. Controls pass.

**How it shows.** A node's clock jumps an hour ahead for 200 ms, while a request to a ledger is open. From then on it refuses every payment over that ledger as `ledger_slow`. By the code that lasts the hour, or until a restart. No money is lost.

**Promise broken.** journal/timeouts.md: a late answer keeps it closed only "for that long again"; promises.md 2 refuses only "while a ledger is slow".

**Cause.** `Client.reply` (client.go) takes the jump for a slow answer, and sets `slowUntil = now + worst` by the wrong clock. `Slow` tests `now < slowUntil`, and nothing ever lowers it.

**A way to fix it.** In `Slow`, clear `slowUntil` if it is more than `Worst()` ahead, as `copyClaims` and `pollExecutions` do for theirs. Tried: both tests pass. Siblings, by reading only: `Client.again` (a request answered `busy` is not repeated for the hour), and the connector's `lapses` (proposals keep their money).
