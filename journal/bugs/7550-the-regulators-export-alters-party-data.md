# 7550. The regulator's export alters party data

- State: open
- Class: B
- Takes: party data that contains `;+`, `;-`, `;=` or `;@`
- Found by: an independent trial
- Tests: none

**How it showed.** Party data with a value such as `Nairobi;+254700000001` was exported as `Nairobi;'+254700000001`.

**Cause.** A spreadsheet that splits at semicolons would run what follows one as a formula, so `sheet.Cell` puts an apostrophe there. In a cell of JSON, that changes a value.

**The fix that we would try.** In party data that would be changed, semicolons are written as JSON's `\u003b`. A spreadsheet sees no formula, and a reader of JSON gets the same values.
