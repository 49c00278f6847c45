# 3724. After a receiver's wallet has been paused for most of their deadline, some orders fail that f2ee2c13 pays

- State: open
- Class: E
- Takes: a pause of the receiver's wallet for 7 s, deadlines of 10 s, 300 orders a second, and other orders that go on being paid
- Found by: an independent trial
- Tests: `TestOrdersThatWaitOutAPauseOfTheirReceiverAreAllPaid`

**How it shows.** In the simulator, 155 of 2,100 orders end as `ledger_slow`, though each had over 3 s left when the receiver came back. f2ee2c13 pays them all. No money moves, but their keys are used.
A pause of the receiver's ledger for as long loses 205, against 6. At 50 orders a second, or with a pause of 3 s, the receiver's pause loses none.

**Cause, as far as it is traced.** The orders wait for [credits](../credits.md), and are all let in as soon as the lane moves again. Hardly any of them is paid for the next 2 s, and the oldest then give up.
It seems that the receiver refuses them for that long, and that f2ee2c13's had been proposed before it noticed its own pause.

**What to do.** Give orders a deadline that is well over the longest outage that you expect.
