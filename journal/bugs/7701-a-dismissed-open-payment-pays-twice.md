# 7701. An Open Payments payment whose break was dismissed is denied, and its repeat pays again

- State: fixed
- Class: A
- Takes: a restore that loses an outgoing payment, and an operator who dismisses its break
- Found by: an independent trial
- Tests: `TestALostPaymentWhoseBreakWasDismissedIsNotDenied`

**How it showed.** An application pays an invoice of 120,000 under a grant of 150,000. A restore loses that payment and the deposit before it, so the hop is `blocked` for lack of money. The operator dismisses it, the deposit is made again, and the grant is confirmed.
A read of the payment gets 404. Its repeat gets 201, and the receiver has had 240,000. Without the dismissal they get 410 `already_paid` and `possible_repeat`.
[The guide](../../docs/guides/reconciling.md#settle-the-breaks) says that a read or a repeat of such an order gets `unavailable`.

**Cause.** The fix of [7113](7113-a-frozen-payers-lost-payment-pays-twice.md) holds the dismissed hop's key at the ledger. Open Payments never asks about that key. `readBreaks` ends an account's arrears once its breaks are closed, so a payment with no row counts as never made, and a repeat with no quote gets a key of its own. It showed before that fix too.

**The fix.** The ledger keeps a dismissed hop's command, which has the order's note. `ReadHops` now gives that to the wallet, and Open Payments counts it as it does a payment that was put back, before the account's arrears end. A read gets 410, a like request gets `possible_repeat`, and the grant is charged.

We turned down keeping the account in arrears for good. That is less code, and would end every old grant with a limit over a payment that may not even be an application's.

**Cost.** One read for each closed break of the wallet's, once a second while any account is in arrears. A payment whose row is in the backup stays `pending`, as its key does.

**Why it was missed.** The simulator, lab/life and lab/check have no Open Payments. The second payment has its own key, so the audit sees two good ones.
