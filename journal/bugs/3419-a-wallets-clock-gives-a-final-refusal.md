# 3419. One wrong clock gives an order a final refusal, even if it repeats a paid one

- State: fixed
- Class: B
- Takes: a wallet or a connector whose clock is wrong by 45 s or more
- Found by: an independent trial
- Tests: `TestARepeatIsAnsweredWhateverItsWalletsClockSays`, `TestNoOrderIsRefusedForGoodByOneWrongClock`, `TestAnOrderThatWasTakenOutlastsALeapOfItsWalletsClock`, `TestALoneReplicasSlowClockDoesNotUseUpATimelyKey`

**How it showed.** While a wallet's clock was an hour slow, the repeat of a paid order got 422 `too_much_time`.

**Cause.** The wallet judged the deadline by its own clock before it looked at the key. Its other refusals for time rested on that clock too, or on one other firm's.

**The fix.** A repeat is answered from its slot, whatever its deadline. Before any refusal for time, the wallet reads its ledger's time, which a majority keep. If the two differ by over 10 s, a new order gets `unavailable` and keeps its key, and one that was taken waits. [The journal](../two-clocks.md) lists each refusal.

**Cost.** One more read of the ledger for each refusal for time. An order that a connector finds too late now waits until it is, as for a connector that is down.
