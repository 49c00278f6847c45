# 7550. The regulator's export alters party data

- State: fixed
- Class: B
- Takes: party data that contains `;+`, `;-`, `;=` or `;@`
- Found by: an independent trial
- Tests: `TestTheRegulatorsExportKeepsTheValuesOfPartyData`

**How it showed.** Party data with a value such as `Nairobi;+254700000001` was exported as `Nairobi;'+254700000001`.

**Cause.** A spreadsheet that splits at semicolons would run what follows one as a formula, so `sheet.Cell` puts an apostrophe there. In a cell of JSON, that changes a value.

**The fix.** In party data that would be changed, semicolons are written as JSON's `\u003b`. A spreadsheet sees no formula, and a reader of JSON gets the same values.

**Cost.** Such a cell has the same values, but not the same bytes. A memo is no JSON, and still gets its apostrophe, as on a statement.

**Why it was missed.** The tests of formulas had only keys and memos, and the checkers do not read this export.
