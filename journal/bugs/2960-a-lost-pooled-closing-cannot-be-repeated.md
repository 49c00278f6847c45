# 2960. A pooled account's lost closing cannot be repeated once the core has a new holder

- State: fixed
- Class: B
- Takes: a restore that loses the closing of a pooled account, whose name has been given away
- Found by: a review
- Tests: `TestALostClosingCanBeRepeatedThoughTheCoreHasANewHolder`

**How it showed.** The repeat was refused as `unsupported`. The wallet then took the two holders for one, so the second would read the first's history, and be told `paid` for its keys.

**Cause.** A closing is refused while the core has the account, so that a late repeat cannot end the next holder. After a restore that repeat is wanted.

**The fix.** During the halt that follows a restore, which is when the provider repeats its deeds, the core is not asked.

**Cost.** In that time, a closing that was not lost and is repeated all the same hides the present holder's history from it.
