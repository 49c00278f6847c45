# 3681. A payroll is paid unasked though a column of names gives another currency

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestAUnitBesideANameNeedsTheTotal`

**How it showed.** With "Amina (USD)" or "Amina - paid in dollars" under `name`, or "USD" under `branch`, the command called the sheet "understood in full", and read 500 as 500 KES.

**Cause.** No cell under a heading of names was read, since Yen and Rand are people.

**The fix.** Such a cell has [the total confirmed](../payroll-understood.md) if it has brackets, a currency's sign, or a word that can only be a unit and is not written as a name is. It is never refused, so a wrong guess costs a question.
