# 366. `relay accept` reports a plain failure for an offer that it has signed for, and that is then paid

- State: fixed
- Class: B
- Takes: an ordinary fault
- Found by: a tester of the clients
- Tests: `TestAcceptDoesNotReportAnOfferThatWasSignedForAsAFailure`, `TestPayGivesOneAnswerThoughItsReceiptCannotBeSaved`

**How it showed.** The verdict outlasted `--timeout`, or the wallet restarted while the command waited. It exited with the code `failed`, and the account was then paid. Likewise `relay pay --json --receipt` followed a paid payment with a second value, `failed`, if it could not write the file. Both showed in 2 runs of 2 on real processes.

**Cause.** Both passed on an error as it was, though money had moved or might.

**The fix.** Once an answer may have been sent, any error but the wallet's own refusal is `unavailable`, and says that the offer may still be paid. A receipt that is not saved is reported on standard error and by the exit status alone.

**What it costs.** Nothing.

**The tests.** Both failed without the fix, and pass with it.
