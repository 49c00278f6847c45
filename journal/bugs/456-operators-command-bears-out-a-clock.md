# 456. An operator's command makes a lone replica believe its machine's wrong clock, and a connector loses money

- State: fixed
- Class: A
- Takes: a rare fault
- Found by: a tester of the fix of bug 430
- Tests: `TestAnOperatorsCommandDoesNotBearOutALoneReplicasBadClock`

**How it showed.** The machine of a lone replica and its wallet restarted a day ahead. The one connector disputed that, and the replica rightly waited. The operator then ran `relay open` on that machine. The replica took the wrong time and refunded a held escrow, which cost the connector 50,001. It showed in 2 runs of 2 on real processes.

**Cause.** The command's clock had a vote, so one machine had two against the connector's one.

**The fix.** The operator counts only as any other member does: when neither the wallet nor the holder of an account answers. It can still speak for the clock with `--clock-is-right`.

**What it costs.** Nothing. A wrong clock that most of a ledger's parties share is still believed, as [docs/ledger.md](../../docs/ledger.md) says.

**The tests.** The test fails without the fix. The tester's case was rerun once, and the connector was paid.
