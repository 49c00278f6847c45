# 80. If two processes of one wallet have both been alive, an order whose hops were locked can be called refused

- State: fixed
- Class: B
- Takes: a rare fault
- Found by: the opening review
- Tests: `TestAnOrderThatAnotherLivingProcessLockedIsNotRefused`, `TestNoLockLeavesOnReadsThatOutliveTheirLink`, `TestAPastTermFillsNoSlotAndStillSettles`, `TestAnOrderFromBeforeTheTermIsNotRefused`

**How it showed.** A paused wallet is taken for dead, and a second is started. The first wakes, takes an order, sends its `Lock`s and dies. The second gets the repeat, and answered `refused` where `refunded` is right.
The sender was not charged, so only the word was wrong.

**Cause.** `Lock`s may leave before anything of the order is on the ledger. A process allowed for that only in orders from before its own start, as if no other could run after it.

**The fix** (`send/tenure.go`). Doubting every order after any lost link was tried earlier, and makes a lone process say `refunded` of orders that locked nothing. So the ledger now shows whether there has been another.

- Each note names the process that wrote it.
- A process locks at once only after the ledger has shown a slot that it filled since its link to the leader was made, and only for orders that are younger than that link. It checks again when the `Lock`s are about to leave.
- A `Void` is not sent, or repeated, until the stream has caught up on the present link. A process that finds another's new slot meanwhile moves its start to the present, and rewrites the `Void`.

This rests on a leader keeping one link for each member. It does not cover the moment in which a deposed leader that has yet to notice serves one process, while its successor serves the other. We have not produced that.

**What it costs.** After a start, a failover or a lost link, the sender's hop goes first until one slot has been filled. For orders that are timed only by their deadlines, that lasts up to 20 s. It was not measured.
The name takes 24 of the 64 bits of the secret in the note's mark, so the note's layout is the same. An older release ignores such marks, and reads further back when it starts.

**The tests.** Without the fix the simulator's test said "is said to be refused, and its slots are map[voided:1]". It had to be ported: the woken process no longer sends a `Lock` for its first order, so the test now has it
pay once before. That case passes. The old sequence is kept as a third case, in which no `Lock` may leave and `refused` is true.

**Since then.** The mechanism of this fix has been replaced, and some of its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
