# 75. An order taken while the wallet's clock is ahead gets no answer, and is paid hours or a year later

- State: fixed
- Class: D
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAnOrderEndsThoughItsWalletsClockWasAheadForASecond`, `TestAnAnswerIsRepeatedThoughTheClockWasAheadWhenItWasGiven`

**How it showed.** The wallet's clock is three hours ahead for one second, and an order with no deadline arrives. The call was not answered, and no ledger knew of the order. Three hours later the wallet paid it.
A customer who had given up and used a new key had then paid twice.

**Cause.** No charter reached the false deadline, so the payment paused. Its timer, the time at which it would give up, and its deadline were all instants of the wrong clock.

**The fix.** When the clock goes back by a second or more, the sender moves its timers and its payments' waits back by as much (`Timers.Rewind`, `send/clock.go`).
A payment that has locked nothing, and whose deadline is now over a minute further off than it was meant to be, is refused as `too_much_time`, as its ledger would refuse it.
The receiver's timers had the same flaw: an answer that was given while the clock was ahead was not repeated for hours. They are moved too.

**What it costs.** If the clock is wrongly *behind* for a moment, the payments that are being planned are refused, and other timers fire early once it is right. No format changed.
The timers of ledgers, notaries and connectors were not examined for this fix.

**The tests.** Without the fix, the simulator's test said "five minutes after the clock was put right: k: no answer", for steps of three hours and of a year. With it both orders end. That is the case that first showed the bug.
