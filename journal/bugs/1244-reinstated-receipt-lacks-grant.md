# 1244. The receipt of a reinstated payment does not verify if its receiver's wallet has changed its key

- State: fixed
- Class: B
- Takes: a restore, and a routine change of key before the payment's deadline
- Found by: the attack on eras
- Tests: `TestAPaymentIsPutBackAfterAChangeOfKeys`

**How it showed.** A payment was made, its receiver's wallet changed its key, and the sender's ledger was restored. A repeat was told `paid`, with a receipt that `relay verify` refused as `wrong_receiver`.

**Cause.** The origin took the receiver's grant from the directory. A change of key cuts that grant short, so it no longer lasted to the payment's deadline.

**The fix.** The stub carries the grant's two times and its signature. The rest of it follows from the terms and the receiver's firm.

**What it costs.** About 80 bytes in each copy of a stub. To carry them only for a deadline of over a minute would be free by default, but would be wrong again after a change with a short `--grace`.
