# 5340. The console's form for counterparties can wipe or invert a list

- State: fixed
- Class: C
- Takes: plain use of that form after a reload
- Found by: an independent trial (G34)
- Tests: `TestAnUntouchedFormOfCounterpartiesChangesNothing`

**How it showed.** After a reload the form was an empty "All but", whatever the list was. One click wiped a refusal. Typing a name to add it to a list of those allowed refused that one, and allowed all others.

**Cause.** The form replaces the whole list, and was drawn without it.

**The fix.** The form is drawn with the present list and its kind.

**Cost.** None.
