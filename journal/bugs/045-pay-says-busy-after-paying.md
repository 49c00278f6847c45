# 45. `relay pay` can report `busy`, with no key and no warning, for a payment that was made

- State: fixed
- Class: B
- Takes: plain use
- Found by: the opening review
- Tests: `TestPayDoesNotReportAPaymentThatWasMadeAsRefused`

**Seen at ccfae1d** (real processes): "25.00 KES were paid ... The command exits with 1, and says neither that it may have paid nor with what key"; 1 of 1 run, 0.2 s.

**How it showed.** A customer has 64 calls open with one token, as a payroll might. An order is taken, and the wait that follows is refused as `busy`. With `--json` the command prints only that error, and never the key that it made up. Running it again makes a new key, and pays twice.

**Promise broken.** guides/application.md: "After `busy`, send the same order again later"; wallet.md: "`busy`, and nothing is recorded."

**Cause.** `payCommand` (`cli/pay.go`) treats errors from `start` and from `finish` alike, and takes every named one but `unavailable` for a refusal of the order. After `start` has succeeded, a named error refuses only the wait.

**The fix.** Once the order is taken, `relay pay` repeats a wait that is refused as `busy`. Any other error after that, and any unnamed one before, is reported as
`unavailable`, with the warning and the key. With `--json` the key is also a field of its own, for the operator's commands too.

**What it costs.** With `--json`, a failed connection in `relay pay` now has the code `unavailable`, where it had `failed`.

**The tests.** The test failed as above, and passes.
