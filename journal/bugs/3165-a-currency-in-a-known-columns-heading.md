# 3165. A payroll with the heading "memo (amounts in USD)" is paid in KES

- State: fixed
- Class: B
- Takes: a sheet that names its currency only in brackets, in the heading of a known column other than the amount's
- Found by: an independent trial
- Tests: `TestACurrencyInTheHeadingOfAKnownColumnIsRead`

**How it shows.** A row of 500 pays 500 KES, and the command exits with 0. So it does beside an empty column "currency (USD)".
That was so in 2 runs of 2 on real processes, and before the fix of [3160](3160-a-heading-that-ends-in-a-person.md) too. A memo that names USD is refused.

**Promise broken.** The payroll guide refuses another currency that is named in a heading.

**Cause.** It remains of 3160. `findCurrencies` reads only the headings of columns that are ignored. What a known column has in brackets goes to `Units`, and `checkCurrency` looks only at the amount's.

**The fix.** [A payroll that is not understood in full](../payroll-understood.md) is paid only once its total is confirmed, and what any heading has in brackets counts. A currency that we know is refused there, as in a memo.
