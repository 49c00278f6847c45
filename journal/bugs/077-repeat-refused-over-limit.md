# 77. A repeat of a committed transfer or escrow is refused as over_limit, though the money has moved

- State: fixed
- Class: B
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestARepeatOfACommittedCommandIsNotRefusedAsOverLimit`

**Seen at ccfae1d** (unit test): "a *protocol.Transfer that has committed is repeated, and the answer is "over_limit" with the body <nil>", and the same for a Prepare; 1 of 1 runs failed (deterministic); 1 s.

**How it showed.** A payee reads slowly for a few seconds, so that over 4 MB of changes from one source wait for it. That source repeats a command that has committed, as `ledgerclient` does after a broken link. It is told `over_limit`, with no escrow. A connector voids the slot next, and so learns the truth; a caller that believes the refusal could pay again.

**Promise broken.** protocol.md: "All are safe to repeat". Its table of checks puts "the slot is filled" before `over_limit`.

**Cause.** `queueCommand` (commands.go) asks `crowds` (backlog.go) before the command reaches the book, and `crowds` never looks at the slot. `noteCrowded` then records a refusal that did not happen.

**The fix.** `crowds` lets a command through if its slot is filled, so the book answers it as any repeat. A repeat whose first copy is still in the log
can be refused even so, which the protocol allows: the caller learns the truth when it voids the slot.

**What it costs.** One look-up for each command that is refused for a crowded payee.

**The tests.** The test failed as above, and passes.
