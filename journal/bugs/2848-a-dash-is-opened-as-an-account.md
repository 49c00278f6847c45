# 2848. A row of units under the header of a file of accounts is opened as the account `-`

- State: fixed
- Class: E
- Takes: plain use
- Found by: a review
- Tests: `TestARowOfUnitsIsNoAccount`

**How it showed.** Such a row has a dash for a column with no unit.

**Cause.** A dash is a valid name for an account.

**The fix.** A cell of punctuation alone is refused with its line, as `Total` is.

**Cost.** An account with such a name must be written with its ledger.
