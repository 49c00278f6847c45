# 1302. A leader that is alone demotes the replica that then comes back, and the ledger stops

- State: fixed
- Class: D
- Takes: one follower cut off, and the other lost 4 to 6 s later
- Found by: a tester of demotion
- Tests: `TestALeaderThatIsAloneDemotesNobody`

**How it showed.** The second follower died, and a second later the leader wrote the demotion of the first. That could not be committed, but is obeyed once it is appended.
When the first came back the two were a sound majority, and did not serve.

**Promise broken.** A majority serves, unless a demotion that was committed rules it out.

**Cause.** A follower counted as present for 3 s after its last answer.

**The fix.** A leader demotes nobody unless it has heard from a majority in the last 500 ms. A loss within that half second still needs a vouch, as one just after it does.
