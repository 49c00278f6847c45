# 5450. The console's Send page keeps the last payment's memo

- State: fixed
- Class: E
- Takes: plain use, for two payments in turn
- Found by: an independent trial (G45)
- Tests: `TestAMemoIsForOnePayment`

**How it showed.** The next payment, even another sender's, went with the last one's memo unless somebody noticed it.

**Cause.** The page cleared only the amount once an order had been taken.

**The fix.** It clears the memo too.

**Cost.** None.
