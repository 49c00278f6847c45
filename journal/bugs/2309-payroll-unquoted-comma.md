# 2309. A payroll's unquoted `12,500.00` pays 12.00

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestAPayrollPaysNoPartOrNeighbourOfAnAmount`

**How it showed.** This is finding F9. Under `receiver,amount,memo`, the typed row `kenya:4,12,500.00` paid 12.00, with the rest as its memo.

**Cause.** A row may leave out its last cells, so a comma too many need not make it too wide.

**The fix.** A row is refused if its amount and the unquoted cells after it make an amount too. Its twin is refused as well: a short row in which another number may have slid into the amount's place.

**Cost.** A true reference such as `101` after a whole amount below 1,000 must be quoted, or the amount given decimals, if the separator is a comma.

**Its trial** found that `12,500 KShs` still paid 12, since only a code of three letters could follow the digits. Any name of a currency now can. We first allowed any word, which refused the memo "160 hours".
