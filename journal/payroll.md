# A payroll's keys

**The problem.** `relay pay --file` must be safe to run again, though people sort, correct and extend the file between runs.

**The decision.** The user names the run, and a row's key is that name, the receiver and the number of the try. So a file may have only one row for each receiver.

| A row's key | Sorted, or a row added | An amount corrected | The same file next month |
|---|---|---|---|
| The file's digest and the line | All are paid twice | All are paid twice | Nobody is paid |
| The run's name and the line | Rows meet each other's keys, and the last is paid twice | Refused | Paid |
| The run's name and the row's contents | Safe | Paid twice | Paid |
| The run's name, the receiver and its occurrence | Paid twice, if a second row for it is put first | Refused | Paid |
| **The run's name and the receiver** | Safe | Refused | Paid |

A column of keys was rejected too: adding it, or a spreadsheet's dropping its zeros, would pay again. A try follows only one that has surely failed, and only when asked, since the user may have paid that row by hand.

## Files

Of 61 ways to save or spoil a sample of five rows, 46 gave the expected result, 15 were refused, and none was misread. All 15 messages name the line or the cause. One of them is for an ordinary form, an amount with an exponent, which is refused because a spreadsheet rounds those.
The separator is whichever makes some line a header. `1,250` has one value in each asset, and is taken only if the other amounts bear that out, which is stricter than for a typed amount.

| How to read `1,250` | Why not |
|---|---|
| By the mark that the other amounts show | One slip changes every other row ([2307](bugs/2307-payroll-one-typo.md)). |
| Always as thousands | An export with three decimals pays a thousand times too much. |
| Never, or only with a flag | A file with `1.250,50` and `18.000` has one reading, and would be refused. |
| **By its asset, with the other rows as a veto** | Thousands in an asset of three decimals or more must be written otherwise. |

## Speed

On four cores, with the demo's network at one replica a ledger, 10,000 rows took 8.5 and 8.6 s, and 100,000 took 87.5 s. That is 10.2 times as long, where eleven was allowed.
Sixty rows are under way at once, as single calls, so that a customer's token will do. Over a distance that gives only sixty rows for each payment's time, where batches and the stream of events would give 256.
