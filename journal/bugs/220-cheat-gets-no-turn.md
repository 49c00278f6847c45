# 220. A notary that misses one turn is skipped for a minute, so a test of a cheating one fails now and then

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAMemberThatWasAwayOnceSoonHasTurnsAgain`, `TestAMemberThatSpoilsEveryTurnGetsFew`, `TestPromisesHoldWithACheatingCarrier`

**How it showed.** `TestPromisesHoldWithACheatingCarrier` failed once in CI with "lacks [consensus_messages_withheld votes_made_up votes_equivocated blocks_censored]". All was paid and the audit passed, but the cheat had left no evidence of cheating in consensus. No money was at risk.

**Cause.** The cheat does nothing else in consensus until it has censored a block, which takes a turn to propose. It could lose its turns for the whole test in two ways, and we do not know which one CI met.

1. A member that took its seat late, or stalled, had a round fail and missed some votes. The others then skipped it for a minute, and 5 s more for each vote. That is harsh on an honest member too, some of whose entries wait for its own turn.
2. The cheat's core kept entries from its log. Its turn then failed or carried nothing, and it was skipped for a minute before its links had censored anything.

**The fix.** The test is unchanged.

1. A first bad turn costs 2 s, and each further one three times the last, up to three minutes. Missed votes cost 2 s and do not add up. This covers a stall at any time, and not only at the start.
2. The cheat's core leaves the entries in until its links have censored a block.

A machine so starved that three of the cheat's first turns fail, and none of the next member's, could still fail the test.

**What it costs.** A member that spoils every turn has four in its first minute, where it had one, and soon only one in three minutes. Each costs the entries of that moment up to 340 ms in a near committee. Across continents it costs more, so since [bug 291](291-far-liars-get-turns.md) a first bad turn costs a minute there.

**The tests.** We forced both ways on real processes, with the cheat fixed as N3. For the first, its log dropped 15 ms of input and its first proposal was lost. For the second, its first 40 payments were all censored.

| | Before the changes to the log | Now |
|---|---|---|
| A late seat and a failed turn | 5 of 12 runs failed, as in CI | 0 of 16 |
| The first payments censored | 3 of 12 failed, as in CI | 0 of 16 |
| Nothing forced, with the race detector, three at once on two cores | not run | 0 of 6 |

`TestAMemberThatWasAwayOnceSoonHasTurnsAgain` shows the first cause on a simulated clock. It fails without the fix.
