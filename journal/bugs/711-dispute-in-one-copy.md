# 711. A dispute that outlasts a revocation is known only to the copy of the offline folder that signed it

- State: fixed
- Class: C
- Takes: an operator's act
- Found by: a developer of the directory
- Tests: `TestADisputeThatOutlastsARevocationShowsInEveryCopy`

**How it showed.** This is what remains of [bug 670](670-other-node-ends-dispute.md). Two copies have each replaced a node. Before that is mended, another node's keys are revoked, and the command warns that a lost key may be listed for the first.
The operator leaves that undone, and goes on from another copy, which is shown only the latest entry. That copy signs without a word, and the lost key stays listed. It was shown with the code that the commands call.
Nor do `relay directory add` and `relay admin reload` repeat the warning.

Since [bug 750](750-two-replacements-list-the-lost-key.md) the disputed entry lists the last successor by the clocks, so this is rarer while they are right.
But the other copy can still bring the lost key back, if it has signed an entry of its own meanwhile. 7ff0a5e, which trusted the clocks and revoked that key, gets such a history right.

**Promise broken.** guides/keys.md: the entry that mends a fork has "the revocations of both and their successors".

**Cause.** The revocation's entry follows both branches. Only a note in the copy that signed it says that a dispute still stands.

**What was tried.** To revoke every disputed node's keys at once needs no note, but locked out healthy replicas. That was [bug 679](679-mending-locks-out-replicas.md), and was worse.

**The fix.** The entry notes the disputed keys among its features, as it notes replacements since [bug 678](678-second-replacement-among-others.md). Any copy that follows it takes the dispute up, until those keys are revoked.
The test has the second copy's clock behind, since bug 750's fix mends the history with right clocks.
