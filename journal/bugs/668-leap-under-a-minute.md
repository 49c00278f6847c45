# 668. A lone replica believes a leap of under a minute at once, and the connector loses money

- State: fixed
- Class: A
- Takes: a rare fault
- Found by: a tester of the fix of bug 661
- Tests: `TestALeapOfUnderAMinuteCutsShortNoEscrow`, `TestAPayeeCanAtMostDoubleAShortStop`

**How it showed.** The machine of a lone replica and its wallet restarted 50 s ahead, for 15 s. The connector was up and had the right time. The replica logged no leap, and refunded the held escrow.
The receiver accepted in time, and the connector lost 50,000. It showed in 2 runs of 2 on real processes, built with an offset in their clocks. With a leap of ten minutes the connector was whole.

**Promise broken.** P43, which lets one bad clock move a ledger's time by only `message` + 2 × `skew` + 100 ms, here 300 ms. It makes no exception for a lone replica. P3 assumes clocks within `skew`, so it does not apply.

**Cause.** `maxLeap` in `ledger/leap.go`. The guard of bugs [92](092-lone-clock-step.md) and [661](661-disputed-leap.md) begins only beyond a minute, and an escrow can have less than that to live.

**The fix** (`ledger/short_leap.go`). After any leap that its machine has not counted, a lone replica that holds universal escrows for connectors asks its callers for the time. It leads meanwhile.
It holds its work back only while its clock has reached the expiry of such an escrow, the counted time has not, and the payee or its standby says that it has not. That ends if most of the parties bear the clock out.

Lowering `maxLeap` would not do. Every restart looks like a leap, so a connector whose clock is a second slow would stop the ledger until all its escrows had expired, and lose them by that.

**What it costs.** After a restart in which such an escrow expired, the replica waits for a tick and a round trip, or for eight times `message_ms` if the payee is down.
A payee whose clock is slow, or who lies, can hold the ledger up for as long again as the time since its last entry before the stop, and for a minute at most, unless it is outvoted. Other claims wait too, and may expire meanwhile. No format changes.

**What it does not cover.** [Bug 720](720-short-leap-that-stays.md).

**The tests.** Without the fix each case of the first has the claim refused as `already_refunded`. The second bounds the wait.
On real processes, in the case that first showed it, the connector is paid, and without the fix it is not (one run each).
