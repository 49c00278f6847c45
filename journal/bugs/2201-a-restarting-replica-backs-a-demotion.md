# 2201. A leader proposed a demotion on the word of a replica that was restarting

- State: fixed
- Class: E
- Takes: a silent replica, a restart of another just before the demotion, and then the loss of that one
- Found by: an independent trial
- Tests: `TestAReplicaThatIsRestartingBacksNoDemotion`

**How it showed.** One follower was cut off, and the other restarted 4.4 to 6 s later. Then the second died and the first came back. Two of three replicas were up, and the ledger confirmed nothing. Nothing was lost.

**Cause.** Since 5a2b6927 a leader that hears a survey is not deaf. The same test guarded a demotion, which a surveying replica cannot commit. The pending demotion still kept out the replica that came back.

**The fix.** A demotion again needs a majority that has lately spoken in raft. A restart in the last half second before it still has that effect, as it had before.
