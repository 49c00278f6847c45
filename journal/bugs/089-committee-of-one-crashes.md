# 89. A notary that is a committee of one crashes when it comes back from a power cut on a slow disk

- State: fixed
- Class: D
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestACommitteeOfOneComesBackOnASlowDisk`

**How it showed.** The power fails just after the lone member has synced its prevote. It comes back with syncs that take 500 ms, and its log panics. That ends the process, and so its seats on other committees too. The promise was in guides/ledger.md: "With `f = 0` ... one notary can decide a payment alone". promises.md: power cuts are within the assumptions.

**Cause.** The journal restores the prevote, which is a quorum, but not the block. After 300 ms in one step, `Log.repeat` picked a peer to ask for it with `% (len(l.peers) - 1)`, which is zero.

**The fix.** A member with no peers asks nobody. Its next round makes a new block.

**What it costs.** Nothing.

**The tests.** Without the fix: "the notary crashes: runtime error: integer divide by zero". With it the test passes five runs of five. It waits for a slow disk in real time, so it is among the slow tests.
