# 93. A distant replica that has lost its disk never catches up while one member keeps writing

- State: fixed
- Class: D
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAReplicaCatchesUpWhileOneMemberKeepsWriting`, `TestAReplicaCatchesUpFromHalfASecondAway`

**How it showed.** The replicas are 200 ms apart. One member voids 2,000 slots a second with full notes, which is 4 MB a second, and which the log carries with ease. A replica that comes back empty falls ever further behind. Meanwhile the ledger has no replica to spare. At 40 ms it catches up.

**Cause.** A copy asked for one part of 512 KB and waited for it, so it got at most 2.6 MB a second at that distance.

**The fix.** A copy asks for up to 32 parts of a snapshot ahead. That is 16 MB for each round trip, as much as a leader lets ordinary commands put in the log for each of its own. It asks for no more than it stored in the last second, so a slow line does not fill with them. No message changes.

**What it costs.** Up to 16 MB at the copier and in the link, and the source reads faster; its effect on payments was not measured. The leader is not slowed for a copier, since one slow replica could then hold up claims. So a copy is still limited to 80 MB a second at 200 ms, and by its line and its disk, and beyond a round trip of a second it gains little.

**The tests.** They are deterministic. Without the fix: "it came back 23600 changes behind … and is 82800 behind a minute later". With it, it catches up in 1.8 s at 200 ms, and in 25 s at 500 ms. The first test's body has moved into a function that both share, unchanged.
