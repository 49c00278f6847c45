# 82. `relay verify` accepts a receipt that every other JSON reader reads as a different, far larger payment

- State: fixed
- Class: C
- Takes: a hostile stranger
- Found by: the opening review
- Tests: `TestVerifyRefusesAReceiptThatReadsAsAnotherPayment`, `TestJSONIsReadInOnlyOneWay`, `TestAnOrderThatReadsInTwoWaysIsRefused`

**Seen at ccfae1d** (real processes): "exit status 0, for a file whose .details is {... "receiver":"kenya:7","amount":90000000 ...}"; 1 of 1 run, 0.3 s.

**How it showed.** A customer pays one cent, renames the receipt's `details` to `Details`, and puts a false `details` before it. `relay verify` exits with 0. It prints the true cent, so a person who reads that is safe. A script that checks the exit status and then reads the file with jq sees 900,000.00 to another account.

**Promise broken.** protocol.md, "JSON": an object has "the names of its fields as given here". A receipt is valid only "if the details match the terms".

**Cause.** `config.DecodeJSON` used `encoding/json`, which matches names in any case and lets the last duplicate win. It also missed text after the end, if that began with a closing bracket.

**The fix.** After decoding, `config.CheckNames` walks the text beside the type. It refuses a name that is repeated, or is not exactly a field's. This covers receipts, directories, network files and the bodies of the wallet's own API. Open Payments bodies, which may have fields that we do not know, are read as before.

**What it costs.** Each such text is read twice; the cost to the wallet's API was not measured. A client that spelt a field in another case is now refused as `malformed`.

**The tests.** Without the fix `relay verify` exited with 0 on the forged file. With it the test passes. The further tests cover escapes, Unicode folding, nested values, trailing text and an order.
