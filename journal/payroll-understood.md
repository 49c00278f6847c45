# A payroll that is not understood has its total confirmed

**The problem.** A row's amount is in its receiver's asset, and in whole units. A sheet can say otherwise in any place and in any language: "Mishahara kwa maelfu", "Wages (10³ KES)", `memo (amounts in USD)`. The reader searched for the words that it knew, and paid if it found none.
Each trial then found another word or another place. There were eight rounds of that ([2339](bugs/2339-payroll-currency-unread.md), [2552](bugs/2552-a-title-names-an-unlisted-currency.md), [2850](bugs/2850-a-title-in-another-language.md), [2851](bugs/2851-payroll-units-in-unlisted-places.md), [2930](bugs/2930-a-scale-beside-its-currency.md), [2931](bugs/2931-a-heading-hides-a-currency.md), [3160](bugs/3160-a-heading-that-ends-in-a-person.md) and [3161](bugs/3161-a-scale-before-a-currencys-full-name.md)), and four bugs were still open. One longer list also refused honest sheets ([2852](bugs/2852-payroll-takes-a-place-for-a-currency.md)).

**The decision.** Turn the list round. A file is paid unasked only if all its text is on a short list of what cannot name a unit: addresses, amounts, dates, about fifteen words of pay, the receivers' own code, and columns of names. For any other file the payer confirms what the receivers get in all, at a prompt or with `--total`. A word that the list lacks now costs a question, where it used to cost a wrong payment.

| Option | 3165 and 3166 | 3260, a word in a cell | 3261, a scale beside a stated currency | What an honest sheet pays |
|---|---|---|---|---|
| Longer lists | Fixed, until the next spelling | Open | Open | More false refusals |
| `--currency` for any unknown word | 3166 stays | Fixed | Open, since a code says nothing of a scale | A flag |
| Refuse any unknown text | Fixed | Fixed | Fixed | No firm's name, and no free memo |
| Always ask for the total | Fixed | Fixed | Fixed | Every script breaks, even with the guide's own sheet |
| **The total, unless all is understood** | Fixed | Fixed | Fixed | One answer, or one flag |

A total with its asset states both the currency and the scale, in one figure that a payer already has. It also notices a row that was lost or doubled.

## What stays, and what went

Titles had a rule of their own, by which `--currency` excused an unknown word. It is gone, with its record of which rows had "assumed" their asset, and so is the guess that any word after "Amounts in" is a unit. "Salaries in DOGE" is therefore asked about, where it was refused.

We meant to delete all of `mentions.go`, and kept the search for currencies and scales that we know. The question quotes only five texts. In a sheet with a thousand different memos, the one that says "in USD" would not be among them, and a payer who rightly confirmed the sum of the column would pay that row in shillings.
So a known contradiction is still refused, whatever is confirmed. Those lists no longer carry the promise, and are not to be extended.

## What the trials found

- A test puts 50 random words in each of 17 places of a sheet. It found that nothing read a line of totals but for its amount ([3418](bugs/3418-a-line-of-totals-in-another-currency.md)), which no trial by hand had tried.
- The first form withheld the sum from its refusal, so that nobody could copy it. A dry run would have shown it anyway, and a mismatch could not be explained. The refusal now prints the flag, beside the text that it did not understand.
- A review of that form found four faults. It added up smallest units, which is wrong for two ledgers of one asset with different decimals. A sum above the largest single amount could not be stated. `5.000 KWD` has two readings, so it must be printed as `5.0000`. And the heading `name /1000` passed for one of names.
- The test for a terminal took any character device for one, and so `/dev/null`. A job under cron would have been asked. It now asks the terminal's driver.
- Two samples were saved or spoilt in 127 ways, and checked against their total. 94 gave the expected result, 3 kept a changed memo as it was typed, 30 were refused, and none was misread. The only ordinary form among those refused is an exponent, [as before](payroll.md#files).

## What remains

A payer who answers yes without reading, or a script that adds up the same column, has confirmed nothing. A cell under a heading of names is asked about only for brackets, a sign or a plain unit ([3681](bugs/3681-a-unit-beside-a-name.md)), since Yen and Rand are people. The rule keeps no state, so a restore or a takeover does nothing to it, and a repeat is asked again.
