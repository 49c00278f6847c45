# 2821. A bill's payment that executes as its wallet's machine is lost is never counted

- State: fixed
- Class: B
- Takes: a wallet's `keygen --replace`
- Found by: an independent trial
- Tests: `TestAPaymentThatALostWalletAcceptedIsCounted`

**How it showed.** The payer was told that it had paid, and the account had the money, but the bill showed none of it and declined another payment.

**Cause.** A payment's bill was found by its memo, which had gone with the key.

**The fix.** The successor [recovers the key](../lost-letter-keys.md). Failing that, it finds the bill in which the payment took room.

**Cost.** In that last case it looks through the account's bills for each payment that it has yet to count.
