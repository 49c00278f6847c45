# 33. One faulty notary has honest proposers suspected, and then holds up every verdict for 31 s

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAFaultyMemberCannotHaveHonestProposersHurried`

**How it showed.** While the log is idle, the faulty member of four wakes one honest member. That one waits in vain for a proposer that has no reason to propose, and suspects it. After eight such cycles, under a minute, each honest proposer is given only 5 ms by somebody. The faulty member stops voting, and every honest round fails. The test's delay, which stands for a message and a sync, is 6 or 8 ms. The promise was in notary.md: "refunded within 2 s ... whatever ... f notaries send", with "d and s of a few milliseconds".

**Cause.** Any member's message started a height at its receiver, which told nobody. It took the proposer's silence for a fault, and then gave that proposer only 5 ms for up to 32 s, however much it heard from it.

**The fix.** Suspicion is gone: no proposer is hurried. Dead members were being skipped anyway. A member that has waited 25 ms for a height's first proposal also tells the proposer (`remind`), so that it cannot be made to waste its prevote. That is a consensus packet with no items, which an older member ignores.

**What it costs.** A dead proposer that is not skipped costs 150 ms at each turn, where it cost 250 ms once and then 5. With two of seven dead, the longest simulated wait fell from 274 to 189 ms.

**The tests.** Without the fix the entry waited 31 s, and with it 20 to 30 ms; five runs of five. With this part alone removed (`bugs/unreminded-proposer.patch`), the adversary's timed phase reported spoiled rounds in 6 of 60 schedules. Two unit tests of the table of suspects went with it: `TestNoMoreThanFProposersAreHurried` and `TestALiarCannotWinBackItsTimeoutForEveryTurn`. What a liar gains from its turns is now held to the bound by the timed phase.
