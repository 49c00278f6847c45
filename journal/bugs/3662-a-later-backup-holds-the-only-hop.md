# 3662. A payment that only a later backup holds is not put back, though both its wallets have the signature

- State: fixed
- Class: A
- Takes: a restore of the sender's ledger from a backup that lacks a universal payment, one of the receiver's from a backup that holds it, and the loss of the connector's disk
- Found by: an independent trial
- Tests: `TestAPaymentThatOnlyALaterBackupHoldsIsPutBackFromItsWalletsSignatures`

**How it shows.** Both customers were told `paid`. After the restores the last hop is listed as `in_doubt`, and the sender's key is unknown. That is no case of bug [2991](2991-every-copy-of-a-signature-is-lost.md), since the files `signatures-sent` and `signatures-received` both have the proof.

**Cause.** A wallet looks for a signature only if its own ledger holds the first hop, and a connector brings it a frozen hop's stub only together with a signature.

**The fix.** The connector now sends the origin a frozen hop's stub, with or without a signature. If no later hop confirms the payment, the origin looks for its own signature and asks the receiver's wallet, as it does for a frozen first hop.
