# 7994. After an entry drops a voter, a replica that starts cannot rejoin, and the change never ends

- State: fixed
- Class: D
- Takes: a ledger's entry that is signed without `relay ledger replicas`, and a replica that is down or restarts
- Found by: a review, and an independent trial
- Tests: `TestADroppedVoterStillCountsAfterTheOtherHasRestarted`, `TestAReplicaThatWasDownWhenAVoterWasDroppedEndsTheChange`, `TestAVoterRestartsBesideOneThatWasDropped`, `TestAnEntryThatDropsTheLeaderAndAnotherVoterDoesNotStopTheLedger`

**How it showed.** It is what the fix of [6400](6400-a-dropped-voter-stops-the-ledger.md) missed. C was down, and an entry dropped B. C then started, and waited for B for good, though that was running. So B kept its vote, and the ledger stopped when it was stopped, as its status advised.
Also, when an entry dropped the leader and a second of three, nobody was served.

**Cause.** A replica kept a dropped voter's key only in memory. And a leader that had been dropped could choose another such as its heir.

**The fix.** A node already remembers its own firm's last 64 entries. A replica that starts with an unlisted voter in its roster now takes that one's key and address from them, unless the key is revoked. A dropped leader hands over only to a replica that is listed.

**Cost.** Such a start reads the remembered directory once more. A replica that has lost its data folder knows neither the roster nor the earlier entry, so it still needs an entry that lists the dropped voter again.
