# 45. `relay pay` can report `busy`, with no key and no warning, for a payment that was made

- State: open
- Class: B
- Takes: plain use
- Found by: the opening review
- Tests: `TestPayDoesNotReportAPaymentThatWasMadeAsRefused`

**Seen at ccfae1d** (real processes): "25.00 KES were paid ... The command exits with 1, and says neither that it may have paid nor with what key"; 1 of 1 run, 0.2 s.

**How it shows.** A customer has 64 calls open with one token, as a payroll might. An order is taken, and the wait that follows is refused as `busy`. With `--json` the command prints only that error, and never the key that it made up. Running it again makes a new key, and pays twice.

**Promise broken.** guides/application.md: "After `busy`, send the same order again later"; wallet.md: "`busy`, and nothing is recorded."

**Cause.** `payCommand` (`cli/pay.go`) treats errors from `start` and from `finish` alike, and takes every named one but `unavailable` for a refusal of the order. After `start` has succeeded, a named error refuses only the wait.

**A way to fix it.** Once `start` has succeeded, repeat the wait after `busy`, and report any other error as an unknown outcome, with the key. Put that in the JSON too: `explain` prints only the inner named error, so even `unavailable` loses its key there. Not tried.
