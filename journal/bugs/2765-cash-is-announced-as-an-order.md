# 2765. A withdrawal's webhook can be taken for that of an order with the same key

- State: fixed
- Class: B
- Takes: plain use, with one key for both cash and an order
- Found by: an independent trial
- Tests: `TestAWithdrawalIsNotAnnouncedAsAnOrderWithItsKey`

**How it showed.** A withdrawal came as `outgoing.paid`, with its account as the sender and its own key. Cash and orders have separate keys, so an endpoint that goes by sender and key would call an unpaid order paid.

**Cause.** A transfer was known by having no key, which ceased to hold when cash was given one.

**The fix.** Deposits and withdrawals come as `transfer.paid`. Their `webhook-id` is unchanged, so an upgrade announces none twice.

**Cost.** An endpoint that looked for cash among the `outgoing.paid` must change.
