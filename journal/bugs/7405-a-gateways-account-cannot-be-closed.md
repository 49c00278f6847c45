# 7405. A pooled account behind a gateway cannot be closed

- State: fixed
- Class: E
- Takes: any closing at a bank with a gateway
- Found by: an independent trial
- Tests: `TestAnAccountBehindAGatewayCanBeClosed`

**How it showed.** `relay accounts close` was always refused with "remove it there", whatever the hub did. So the last holder's tokens lived on, and could read the next holder's payments.

**Cause.** The wallet closes a pooled account only if its core calls it unknown. A gateway has no list of accounts, and answered every look-up as if the account existed.

**The fix.** A look-up may be answered `unchecked`, and a gateway does so. The wallet then closes the account on the provider's word.

ISO 20022 has a question for this, acmt.023, but every hub would have had to learn it.

**Cost.** Nothing stops a provider from closing an account that its hub still has. That ends the holder's tokens, and the returns of its payments.
