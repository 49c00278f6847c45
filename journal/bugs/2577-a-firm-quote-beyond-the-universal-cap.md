# 2577. A universal quote beyond a connector's cap is firm, and its payment is refused

- State: fixed
- Class: B
- Takes: a payment above `universal_percent` of an account
- Found by: an independent trial
- Tests: `TestTheLargestFirmQuoteIsPaid`, `TestAWalletIsToldOfAUniversalCapBelowItsShare`

**How it showed.** With a cap of 5%, a quote for 6% was firm, and its payment got `over_limit`. This remained of bug 2161.

**Cause.** Wallets were told one share for both modes, which could exceed the cap.

**The fix.** `Room` has `capped`, which is sent only while what is left of the cap is below the share. A universal quote beyond its sure half is not firm, and gets `not_firm` if it asks to be.

**What failed.** Limiting the one share to the cap ended it too. But atomic quotes beyond the cap were then not firm either, and wallets asked first more often, which failed the story `unasked`.

**Cost.** One field, which an earlier release ignores.
