# 668. A lone replica believes a leap of under a minute at once, and the connector loses money

- State: open
- Class: A
- Takes: a rare fault
- Found by: a tester of the fix of bug 661
- Tests: `TestALeapOfUnderAMinuteCutsShortNoEscrow`

**How it shows.** The machine of a lone replica and its wallet restarted 50 s ahead, for 15 s. The connector was up and had the right time. The replica logged no leap, and refunded the held escrow.
The receiver accepted in time, and the connector lost 50,000. It showed in 2 runs of 2 on real processes, built with an offset in their clocks. With a leap of ten minutes the connector is whole.

**Promise broken.** P43, which lets one bad clock move a ledger's time by only `message` + 2 × `skew` + 100 ms, here 300 ms. It makes no exception for a lone replica. P3 assumes clocks within `skew`, so it does not apply.

**Cause.** `maxLeap` in `ledger/leap.go`. The guard of bugs [92](092-lone-clock-step.md) and [661](661-disputed-leap.md) begins only beyond a minute, and an escrow can have less than that to live.

**What was tried.** Nothing yet.

**A way to fix it.** Doubt any leap that is beyond P43's bound, and that the machine's uptime does not account for, while a universal escrow is held for a connector. Its objection would have to use that bound too.
A lone replica would then have to ask its callers after most short stops, and a connector with a slow clock could hold it up more often ([bug 432](432-only-connector-far-behind.md)).

**The test.** The connector's timely claim is refused as `already_refunded`. The same test passes with a leap of ten minutes.
