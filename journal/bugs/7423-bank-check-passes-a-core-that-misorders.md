# 7423. `relay bank check` passes a core that carries out calls out of order

- State: fixed
- Class: E
- Takes: a core puts off each new reserve to the end of its request
- Found by: an independent trial
- Tests: `TestACoreThatPutsOffANewReserveBreaksTheRuleOfOrder`

**How it showed.** The check passed such a core, which it had failed before the fix of [7411](7411-bank-check-fails-a-core-that-answers-pending.md).

**Cause.** That fix reserved the ID beforehand, so that the rule's first call could not be pending. The call was then a repeat, which such a core does not put off.

**The fix.** The rule uses a new ID, and asks nothing again. Only if its first call is answered `pending` is it also tried with an ID that has been decided.

**Cost.** None.
