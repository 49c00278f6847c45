# 2338. Ditto marks drop a payroll's row, with exit 0

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestAPayrollLosesNoRow`, `TestAFileOfAccountsLosesNoRowOrColumnInSilence`

**How it showed.** This is finding F38. Two rows had `"` as their memo. The second was not paid, and its wage became the memo of the first.

**Cause.** The two marks make one quoted cell, and nothing looked at what that took in.

**The fix.** A record is refused if two of its lines look like rows, or if a quotation mark that stands alone opens one of its cells. Refusing every cell that spans lines was rejected, since a spreadsheet saves a postal address that way.

**Cost.** Such a file is now refused, with its line. No format changes.
