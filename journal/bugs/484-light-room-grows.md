# 484. The room for light payments takes a corridor past its limit, and further at each restart

- State: fixed
- Class: E
- Takes: plain use
- Found by: a tester of the fixes
- Tests: `TestARestartMakesNoMoreRoomForLightPayments`, `TestTheRoomForLightPaymentsFollowsTheLimits`

**How it showed.** With every limit at 5% or less, one large payment and many small ones held 10% of the free money, and 33% after four restarts. With the defaults they held 71%, and then 116%. It came with the fix of [bug 105](105-one-payment-closes-corridor.md).

**Cause.** The room was a sixteenth of the free money, or the whole limit again if that was less. And a starting connector counted every escrow that it found as heavy, because it did not yet know what its account had.

**The fix.** Escrows that are found at a start are weighed at the first request. The room is at most an eighth of the newcomers' limit, and never takes a bucket past the limit for known parties, which is the highest.

**What it costs.** Nothing with the default limits. An operator who sets `known` as low as `newcomer` gets a hard limit, and one large payment can then fill a corridor. With the defaults, light payments still take a corridor past the newcomers' 60%, by design.

**The tests.** Both failed without the fix, and pass with it. On real processes the two corridors now hold 5% and 71%, before and after four restarts.
