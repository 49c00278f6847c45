# 75. An order taken while the wallet's clock is ahead gets no answer, and is paid hours or a year later

- State: open
- Class: D
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAnOrderEndsThoughItsWalletsClockWasAheadForASecond`

**Seen at ccfae1d** (simulator): "five minutes after the clock was put right: k: no answer"; "3h0m1s after it was ordered: k: paid, atomic"; 2 of 2 cases in 1 run (deterministic), 0.2 s; the control passes.

**How it shows.** The wallet's clock is three hours ahead for one second, and an order with no deadline arrives. The call is not answered, and no ledger knows of the order. Three hours later the wallet pays it, if it has not restarted. A customer who gave up and used a new key has paid twice.

**Promise broken.** wallet.md: the default deadline "is 30 s", and an order "that has waited for half of its time is refused". Promise 7 holds by its letter.

**Cause.** No charter reaches the false deadline, so `hesitate` (`send/propose.go`) pauses the payment. `Sender.after` (`send/step.go`) sets its timer as a wall-clock instant, and so are `giveUp` and the deadline. When the clock goes back, all three are hours off. The payment was seen in the stage `pausing`, with its timer 10,799 s ahead.

**A way to fix it.** In `Sender.SetTime`, notice a clock that has gone back, wake every waiting payment, and let those that have locked nothing give up. Tried in eight lines: the test passes. Every other `node.Timers` has the same flaw, in connectors too, so one shared way to shift timers would be better. It must be in the cores: the simulator gives them their time directly.
