# 2788. After a connector's restart, a restore does not bring back its payouts at a lower price

- State: fixed
- Class: A
- Takes: a restore, after a connector has raised a price and restarted
- Found by: an independent trial
- Tests: `TestAConnectorPaysAgainAtAPriceFromBeforeItsRestart`

**How it showed.** A connector raised its fee, and restarted with its disk. After a restore, its confirmed payouts from before the rise were `blocked`, as "not paid enough". It showed on 4ac16274 too.

**Promise broken.** 11.

**Cause.** The past prices that a lost payout is judged by were only in memory.

**The fix.** They are saved in the file `listed` whenever they change, and are handed on when a node changes places with its standby. What is left is [2789](2789-payout-at-a-forgotten-price.md).

**Cost.** A new file of at most 256 lists, and one more sync at each change of price. No payment waits for it. It was not timed.
