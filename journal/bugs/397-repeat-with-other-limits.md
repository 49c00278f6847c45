# 397. `relay pay` takes a key with another `--mode` or a lower `--max-cost` for the same order, and says "Paid"

- State: fixed
- Class: E
- Takes: plain use
- Found by: a tester of the clients
- Tests: `TestCommandsForPeople`

**How it showed.** A universal payment had cost 6. The same key with `--mode atomic`, or with `--max-cost 5`, was answered "has already ordered" with that payment. No money moved twice.

**Cause.** A repeat has another deadline and perhaps another quote, so the command compares the order itself. It compared only the receiver, the amount and the memo.

**The fix.** It answers `key_reused`, with the payment's state, if the payment has another mode than the one asked for, or costs more than `--max-cost`.

**What it costs.** The wallet does not show an order's limit, so another `--max-cost` that the payment fits is still taken for a repeat. Unless it has been paid, the command now says that the first order's limit stands.

**The tests.** The test failed without the fix, and passes with it. Both cases were also run by hand on real processes, before and after.
