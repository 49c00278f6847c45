# 7701. An Open Payments payment whose break was dismissed is denied, and its repeat pays again

- State: open
- Class: A
- Takes: a restore that loses an outgoing payment, and an operator who dismisses its break
- Found by: an independent trial
- Tests: `TestALostPaymentWhoseBreakWasDismissedIsNotDenied`

**How it shows.** An application pays an invoice of 120,000 under a grant of 150,000. A restore loses that payment and the deposit before it, so the hop is `blocked` for lack of money. The operator dismisses it, the deposit is made again, and the grant is confirmed.
A read of the payment gets 404. Its repeat gets 201, and the receiver has had 240,000. Without the dismissal they get 410 `already_paid` and `possible_repeat`.
[The guide](../../docs/guides/reconciling.md#settle-the-breaks) says that a read or a repeat of such an order gets `unavailable`.

**Cause.** The fix of [7113](7113-a-frozen-payers-lost-payment-pays-twice.md) holds the dismissed hop's key at the ledger. Open Payments never asks about that key. `readBreaks` ends an account's arrears once its breaks are closed, so a payment with no row counts as never made, and a repeat with no quote gets a key of its own. It showed before that fix too.

**What to try.** Count a dismissed hop that keeps its key as a payment that may have been made: mark its ID and its likeness, and charge its grant.
