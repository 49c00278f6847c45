# 2650. A repeat of a payment with no quote gets 401 once its token has been rotated

- State: fixed
- Class: A
- Takes: a lost answer
- Found by: an independent trial
- Tests: `TestTheSameBytesNameTheirPaymentThoughTheirTokenHasEnded`

**How it showed.** An application lost the answer to a payment, rotated its token, and sent the same bytes again. It got 401 whether or not the payment had been made, and under the new token it paid twice.

**Cause.** The token was judged before the payment was looked for.

**The fix.** Before any refusal of such a request's authority, the wallet looks for a payment that those bytes have made, and answers 409 `already_made` with its URL. So a revoked grant, a withdrawn key and a restore hide nothing either.
The signature is not verified for this, since its key may be gone. The caller must have the token, the body and the second of signing, and whoever had those could always have the URL.

**Cost.** One turn at the rows for each such refusal.
