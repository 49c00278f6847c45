# 846. In the hour after its ledger has skipped several times, a wallet writes letters for every guess, and refuses part of a burst

- State: fixed
- Class: E
- Takes: an operator's act, several times within an hour
- Found by: a tester of the fixes
- Tests: `TestANewOrderAsksNothingMoreAfterManyRestores`

**How it showed.** The sender's ledger skipped seven times. Then 3,000 new atomic orders with deadlines of their own came at once, for a route of four ledgers. The last release paid them all, and now up to 838 were refused as `busy`.
It came with the fixes of bugs [794](794-repeat-after-two-skips.md) and [840](840-repeat-is-prompt.md).

| Real processes on three cores, three runs each | Refused, of 3,000 | The wallet's CPU time |
|---|---|---|
| The last release | 0, 0, 0 | 1.1 to 2.0 s |
| Before this fix | 838, 321, 692 | 6.7 to 7.0 s |
| With it | 0, 0, 0 | 4.5 to 4.9 s |

The first run with the fix lacked only its check of the letters' length.

**Promise broken.** P12: a restore cost new orders more than time.

**Cause.** The wallet cannot tell a new order from a repeat, so it guesses at a lost payment for each: up to 8 guesses for each skip in the hour. It worked out each guess as a whole attempt, and sealed a letter to every payee. All that is on its one thread.

**The fix.** A guess is worked out only as far as its IDs (`Plan.LastHop`). Letters are written only for the one that the receiver's ledger has.
A guess whose letters would be too long is now asked about too. No such attempt was ever made, so the wallet ignores a ledger that says it has one.

**What it costs.** An order with a long route and a long memo may send probes for such guesses, within the same bound as before. No format changes.

**What remains.** The guesses are as many as before, and a larger burst is still refused in part: see [bug 847](847-guesses-grow-with-skips.md).

**The tests.** The first fails if a guess's letters are sealed, and the second without the check of their length. On real processes, after two skips and a restore, 12 repeats of 12 were still finished and paid once, in each mode.

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
