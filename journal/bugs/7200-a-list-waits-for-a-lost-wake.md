# 7200. An Open Payments list now and then times out at a quiet wallet

- State: fixed
- Class: D
- Takes: plain use
- Found by: a review
- Tests: `TestAReadOfTheShelfIsSentThoughItsRoundBringsTheAnswerToAWrite`

**How it showed.** In one of 135 runs of a new test on overloaded cores, a list that closely followed a payment waited for 4 s, and got 504 `outcome_unknown`.

**Cause.** One flag tells the wallet's core that the rows have something to send, be it a write or a read of the shelf. The answer to a write set that flag from the writes alone. A read that had been asked for in the same round then waited for the next write.

**The fix.** The flag stays set while a read waits. It costs nothing.
