# 89. A notary that is a committee of one crashes when it comes back from a power cut on a slow disk

- State: open
- Class: D
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestACommitteeOfOneComesBackOnASlowDisk`

**Seen at ccfae1d** (unit test): "the notary crashes: runtime error: integer divide by zero"; 5 of 5 runs, 0.6 s; the control, with a quick disk, passes.

**How it shows.** The power fails just after the lone member has synced its prevote. It comes back with syncs that take 500 ms, and its log panics. That ends the process, and so its seats on other committees too.

**Promise broken.** guides/ledger.md: "With `f = 0` ... one notary can decide a payment alone". promises.md: power cuts are within the assumptions.

**Cause.** The journal restores the prevote, which is a quorum, but not the block. After 300 ms in one step, `Log.repeat` (`gossip.go`) picks a peer to ask for it with `% (len(l.peers) - 1)`, which is zero.

**A way to fix it.** Ask nobody if there are no peers. The next round makes a new block. Tried in a rough trial: passes. Add a committee of one to the adversary's sizes, to find any siblings.
