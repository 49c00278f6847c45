# 283. A replica that was waiting with `--vouch` when it was replaced takes its place back, and the ledger loses a confirmed transfer

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: a tester of the fix of bug 235
- Tests: `TestAVouchDoesNotOutlastASuccessor`, `TestAVouchOutlastsTheDisksOwnStarts`

**How it showed.** A/0's machine lost its network, was restarted with a true `--vouch`, and waited. A/0 was then started elsewhere, and confirmed a deposit with A/1 while A/2 was cut off. Those two had a short outage, and the old machine's network came back. The balance went from 1,001 to 1, for good.

**Cause.** A starting process went beyond any incarnation that it heard of, and kept its vouch. So it rejoined on A/2's answer alone. Nor would it have been enough to heed a *higher* incarnation: a machine that is cut off takes one at each start, and can be ahead of its successor.

**The fix.** A disk keeps the last of its own incarnations that a peer confirmed. A successor surveys every peer, so it takes a higher one. A vouched survey carries that number and the disk's previous incarnation, and a peer takes the new one only in place of one that those account for. Otherwise its answer still shows the successor's, and the vouched process stays out and says why. Peers do not learn a vouched process's incarnation from its answers to their own surveys, which would be a way round.

**What it costs.** `Survey` and `Standing` have new fields at their ends, and the file `incarnations` has one more number. A peer of an earlier release does not make the check. A start writes that file once more, but does not wait for it. A true vouch is refused if a peer took an incarnation from this disk, its answer was lost, and a further start reached nobody; a start without `--vouch` clears that. A process that is *restarted* with `--vouch` after its successor started is refused too, unless a start without the flag has reached that peer in between. Speed was not measured.

**The tests.** The first has the old machine started once, and five times. Without the fix it serves in both; with it, it stays out, and the successor goes on. The second checks that a disk's own earlier starts do not void a vouch. The case that first showed it, on real processes, now keeps 1,001.
