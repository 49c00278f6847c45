# 7411. `relay bank check` fails a core that answers `pending`

- State: fixed
- Class: E
- Takes: a core leaves a reserve or a screening undecided at first
- Found by: an independent trial
- Tests: `TestACoreMayAnswerPendingBeforeItDecides`

**How it showed.** The trial suspected it from reading. A core that answered `pending` once to each new question, as the guide allows, then broke 11 of the check's rules.

**Cause.** The state was added to the contract and the wallet, and not to the check, which took it for a final answer.

**The fix.** The check asks again for up to 10 s, as a wallet does.

**Cost.** None.
