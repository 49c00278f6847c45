# 3724. After a receiver's wallet has been paused for most of their deadline, some orders fail that f2ee2c13 pays

- State: fixed
- Class: E
- Takes: a pause of the receiver's wallet for 7 s, deadlines of 10 s, 300 orders a second, and other orders that go on being paid
- Found by: an independent trial
- Tests: `TestOrdersThatWaitOutAPauseOfTheirReceiverAreAllPaid`

**How it shows.** In the simulator, 155 of 2,100 orders end as `ledger_slow`, though each had over 3 s left when the receiver came back. f2ee2c13 pays them all. No money moves, but their keys are used.
A pause of the receiver's ledger for as long loses 205, against 6. At 50 orders a second, or with a pause of 3 s, the receiver's pause loses none.

**Cause.** The orders wait for [credits](../credits.md), and are all let in as soon as the lane moves again. The receiver then read the answers that its ledger had sent before the pause, and took the ledger for having been late.
A client remembers that for the ledger's worst delay, some 2 s, and the receiver refused every invitation meanwhile. f2ee2c13's orders had been proposed before it noticed.

**The fix.** That memory protects a connector's money, and a receiver has none at stake. It now refuses only while its ledger is out of reach or is keeping it waiting.
The connectors of a ledger that was itself paused still refuse for those 2 s, on purpose. That case was not run again.
