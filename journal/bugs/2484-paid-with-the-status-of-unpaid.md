# 2484. `relay pay --receipt` pays, and exits as if it had not, if it cannot write the file

- State: fixed
- Class: B
- Takes: a mistyped folder
- Found by: an independent trial
- Tests: `TestNothingIsPaidIfItsReceiptCannotBeSaved`

**How it showed.** The status was 1, as for a refusal. A caller that goes by it, and has no `--key`, pays again.

**Cause.** The file was first tried after the payment.

**The fix.** A new file is tried before the order is sent. If writing fails all the same, the status is 4. A name that exists is not tried, since it may be a pipe.
