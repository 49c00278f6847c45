# 2655. A quote for a bill's amount fails once the provider has raised its fee

- State: fixed
- Class: E
- Takes: a change of tariff
- Found by: an independent trial
- Tests: `TestAQuoteForABillsAmountKeepsItsFee`

**How it showed.** A quote for 1,050 was refused as `too_expensive`, after its holder had consented, because the fee had gone from 50 to 60.

**Cause.** Only a quote by `debitAmount` kept the wallet's own quote, which is what holds the fee.

**The fix.** Every quote keeps it.

**Cost.** Such a quote's URL is as long as the others'. Its debit is exact, so a fall in prices within its ten minutes no longer goes to the sender, and a rise fails it as `price_moved`.
