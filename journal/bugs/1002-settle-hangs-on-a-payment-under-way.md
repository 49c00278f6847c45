# 1002. Settling a break whose payment is still under way never ends

- State: fixed
- Class: D
- Takes: a restore, and a connector that never finishes
- Found by: the simulator
- Tests: `TestRestoreSeeds`

**How it showed.** `relay ledger settle`, given such a break by name, got no answer. The ledger refused it with the break's cause, which is `busy`, and a client repeats whatever is refused so.

**The fix.** The refusal is `unsupported`, for which the command says to dismiss the break.
