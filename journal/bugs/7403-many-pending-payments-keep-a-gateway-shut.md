# 7403. A gateway does not start while its wallet has over 10,000 payments pending

- State: fixed
- Class: D
- Takes: a gateway restarts or takes over while many of anybody's payments are pending
- Found by: an independent trial
- Tests: `TestAGatewayStartsHoweverManyOtherPaymentsArePending`

**How it showed.** Ordinary accounts had 10,100 payments waiting for a receiver's answer. None concerned the pool. After a restart, the gateway answered its hub with 503 for as long as they waited.

**Cause.** It read `GET /v1/payments`, which lists at most 10,000 of anybody's, and gave up if there were more. A gateway itself allows 20,000.

**The fix.** The list that it reads since [7401](7401-a-gateway-denies-an-order-that-is-then-paid.md) has only the pool's orders, and all of them. It has no pages, since a gateway approves at most 20,000 and any other order of a pooled account is declined.

**Cost.** None.
