# 7720. A lost payout that is repeated late does not free the new one whose money it took

- State: open
- Class: E
- Family: restores
- Takes: a restore, a new payout before a lost one is repeated, and then a minute's wait or a restart of the connector
- Found by: an independent trial
- Tests: `TestALostPayoutsRepeatFreesTheNewOneAfterARestart`

**How it shows.** A restored ledger gives a new payout's money to a lost one. The new one is `unavailable`, and says to repeat the earlier payouts and then this one, as [the guide](../../docs/guides/treasury.md#when-things-fail) does. The lost one is repeated 65 s later, and is told `paid`. The new one is still `unavailable`, in the same words. A restart of the connector between the two does the same.
The other advice, a transfer of what it lacks, fails after a restart too, since the next sweep takes that back.
No money is lost. The new one is paid once the lost one is repeated within a minute of one of its tries, which nothing tells the operator.

**Cause.** This is what the fix of [7062](7062-a-new-payout-loses-its-money-to-a-lost-one.md) has left. A repeat that finds its key paid brings its money only if `Keeper.owes`, and that is kept in one node's memory, for a minute.

**What to try.** On a restored ledger, a paid key for which this era has brought nothing could always bring its money, or the ledger could hold the mark that a payout is short.
