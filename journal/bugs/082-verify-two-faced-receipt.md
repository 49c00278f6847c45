# 82. `relay verify` accepts a receipt that every other JSON reader reads as a different, far larger payment

- State: open
- Class: C
- Takes: a hostile stranger
- Found by: the opening review
- Tests: `TestVerifyRefusesAReceiptThatReadsAsAnotherPayment`

**Seen at ccfae1d** (real processes): "exit status 0, for a file whose .details is {... "receiver":"kenya:7","amount":90000000 ...}"; 1 of 1 run, 0.3 s.

**How it shows.** A customer pays one cent, renames the receipt's `details` to `Details`, and puts a false `details` before it. `relay verify` exits with 0. It prints the true cent, so a person who reads that is safe. A script that checks the exit status and then reads the file with jq sees 900,000.00 to another account.

**Promise broken.** protocol.md, "JSON": an object has "the names of its fields as given here". A receipt is valid only "if the details match the terms".

**Cause.** `config.DecodeJSON` (`config/text.go`) uses `encoding/json`, which matches names in any case and lets the last duplicate win. `DisallowUnknownFields` stops neither.

**A way to fix it.** Before decoding, walk the tokens, and refuse a repeated name or one that is not exactly the format's. Not tried. Do it in `DecodeJSON`, so that directory files get it too. `request.decode` in the wallet's API is as lenient, which matters behind a proxy that checks orders.
