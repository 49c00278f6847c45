# 2306. Two `relay fees set` both succeed, and one is lost

- State: fixed
- Class: A
- Takes: plain use
- Found by: an independent trial
- Tests: `TestOfTwoChangesToFeesNeitherIsLost`, `TestSettingAFeeUndoesNoOtherClerksChange`

**How it showed.** This is finding F6. Two `relay fees set` for different ledgers ran side by side. Both succeeded, and one was lost.

**Cause.** The command read the whole list, changed one rule, and wrote the whole list back.

**The fix.** `PUT` and `DELETE /v1/fees/{to}` change one rule in the wallet, where changes take turns, and the command uses them. A body of `null`, which deleted every fee, is refused, and so is the removal of a fee for a ledger that does not exist.

**Cost.** Two new calls. `PUT /v1/fees` still replaces them all, as it says.
