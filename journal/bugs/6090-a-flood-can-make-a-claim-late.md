# 6090. A flood on a starved ledger can still make a connector's claim late

- State: open
- Class: A
- Takes: hundreds of hostile members, or a flood on a leader that has a twentieth of a core
- Found by: a review (K9)
- Tests: `TestHundredsOfMembersCannotRobAConnector`

**How it would show.** A connector pays out a universal payment, and its claim comes after the incoming escrow has expired. Promise 2 says that this cannot happen however much others send.

Earlier runs came near it. With a twentieth of a core, a flooded leader took 4.7 s of a gap of 7 over one claim, and the fix of [bug 3641](3641-a-flooded-ledger-on-a-full-machine-is-late-with-a-claim.md) rests on two full floods. [With 400 members](../reserved-claims.md) on eight cores, a claim took 4.5 s of 5.8.
The test repeats that last run. **We have not seen it fail:** in its one run, on four busy cores, the claim took 3.5 s.

**Cause.** A ledger cannot know which link has a claim in it until it has read that link. A connector with few escrows falling due, and a full window of other commands, waits for its turn. We estimate 40 ms for each flooding member. A starved leader also needs several long rounds for a claim.

**The fix to try.** Give claims a link of their own. Meanwhile, give a ledger's replicas processors that its peers cannot use, or publish a longer `commit`.

The review also said that a lying ledger can spend a claim's reservation. That was mended earlier, as `TestALiarCannotWasteAReservedClaimThroughAStandbyOrAStart` shows.

**Why it was missed.** The simulator has no faults under load, and the attack in `lab/long` has 64 members.
