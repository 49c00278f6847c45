# 1256. An outgoing payment that reconciling has charged is said not to exist

- State: fixed
- Class: B
- Takes: a restore
- Found by: the attack on eras
- Tests: `TestAnOutgoingPaymentThatIsPutBackIsNotCalledUnknown`

**How it showed.** An application's payment was lost with its row, and put back by reconciling. A read of it got 404, and once its quote had expired a repeat was told so. An application would take either as a reason to pay again.

**Cause.** The stub has the order, and not the client, the grant or the metadata, so the row cannot be made again.

**The fix.** Both get 410, with the code `already_paid`. The payment is still missing from the list of outgoing payments.
