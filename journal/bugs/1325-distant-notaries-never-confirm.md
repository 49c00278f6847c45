# 1325. A lone replica whose notaries are far away never serves after a restart

- State: fixed
- Class: D
- Takes: notaries whose answers take longer than the ledger's `message` + 2 × `skew` + 100 ms, less their clocks' lag
- Found by: an independent tester of winding up and the lone replica's clock
- Tests: `TestALoneReplicaRestartsThoughItsNotariesAreFarAway`

**How it showed.** After a reboot every clock was right and every notary answered, and the replica said for good that too few had confirmed its clock. Claims became late meanwhile.

**Cause.** An answer was compared with the replica's clock when it arrived, using the ledger's own bounds. Those are for its callers, who may be much nearer.

**The fix.** The replica numbers its questions, and takes each answer to be as old as half of that notary's quickest round trip. It does so only once the notary has been answering for 3 s, and only for trips under 4 s.

We did not simply allow more slack, since a clock that was ahead by as much would then pass beside near notaries too.

**Cost.** If a link is always slower towards a notary than back, a clock may pass that is ahead by half the difference.
