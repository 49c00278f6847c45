# 2308. A payroll drops the rows above its header, with exit 0

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestAPayrollLosesNoRow`, `TestAFileOfAccountsLosesNoRowOrColumnInSilence`

**How it showed.** This is finding F8. A sheet was sorted along with its header. The run paid the two rows below that, and did not mention the two above. A file of accounts lost rows in the same way.

**Cause.** Any line above the header was taken for a title.

**The fix.** Each reader says what one of its rows looks like, even a mistyped one, and such a line above the header is refused. The command names every title that it passes over. A header that is repeated is passed over, and a different one is refused: a file of accounts used to open one named `account`, and another named `Total`.

**Cost.** In a file of accounts, a title of one word could be an account, and is refused.

**Its trial** found that `kenya:3;700` above a header with commas was still taken for a title. An address now marks a row, whatever separates its cells.
