# 342. An order whose deadline is the first instant of 1970 is paid as if it had none

- State: fixed
- Class: B
- Takes: plain use
- Found by: a developer of the wallet
- Tests: `TestAHostileCustomer`

**How it showed.** An order with the deadline `1970-01-01T00:00:00Z`, which a client that forgets to set a Unix time would send, was taken and given the default 30 s.

**Cause.** Inside the wallet, the instant zero means that the customer left the deadline out. Only earlier instants were refused.

**The fix.** That instant is refused as `malformed` too.

**What it costs.** A repeat of such an order that an earlier release took is now refused. Its payment can still be read.

**The tests.** The test now sends such an order. Without the fix it was taken.
