# 2669. A receiver that was told `paid` has nothing after a restore, if its site went silent

- State: fixed
- Class: A
- Takes: a restore, after a connector has died and the receiver's site has gone silent
- Found by: an independent trial
- Tests: `TestAReceiverKeepsAPaymentThoughItsSiteGoesSilent`

**How it showed.** The origin had the spare signature of bug 2401, and 15 s left on its hop. It never claimed, and its sender was refunded.

**Cause.** A spare was used when a link ended, or when a ledger had missed the origin's last look. Silence ends no link. And once one look had shown the connector at fault, the origin looked no more.

**The fix.** While it has a spare, the origin keeps looking, at a steady pace. A late word of progress no longer stops its timer either.

**What failed.** To claim after any two looks passed the test, but changed two stories and a fault test in which only a connector is at fault. The trial's script passed once just before this fix, which is not explained. The test failed at two of its four moments.

**Cost.** One probe of each hop for each look, for as long as a paid receiver's first hop stays held.
