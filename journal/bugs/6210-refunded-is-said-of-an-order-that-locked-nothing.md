# 6210. An order that locked nothing can end as `refunded`

- State: open
- Class: B
- Takes: a refusal just after a wallet's restart or takeover
- Found by: a review (K21)
- Tests: `TestAnOrderThatLockedNothingIsRefusedEvenAfterARestart`

**How it showed.** An order that is too dear ends as `refunded`, and not `refused`, though no money was ever locked. The sender is not charged either way. In the other direction, `refused` can be said of an order for which a connector had locked, if the wallet's clock is wrong by more than its ledger's `skew`. That half is from reading, and has no test.

**Cause.** A wallet may send a connector a `Lock` before its own ledger has the order. A new process cannot tell whether the last one did that for a key. So for a while after its start, as its own clock measures that, it says `refunded` to be safe.

**The fix that we would try.** Save an order before its `Lock` leaves, which costs a commit on each early lock. Or ask the connectors' ledgers before choosing the word.

**Neither was built.** The first half breaks no promise: the guide defines `refunded` as "money may have been locked, and all of it came back". The second fix cannot work, since a process that left no trace left no route to ask about. The first is the same as never locking every hop at once.
