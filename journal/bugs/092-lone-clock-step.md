# 92. One second of a clock far ahead makes a ledger of one replica refuse every escrow until that date

- State: open
- Class: D
- Takes: a rare fault
- Found by: the opening review
- Tests: `TestALedgerOutlivesOneSecondOfABadClock`

**Seen at ccfae1d** (unit test): "an escrow in atomic mode that is due in an hour is refused as expired: the log's time is 8760h0m0s ahead"; 1 of 1 runs failed (deterministic); 0.2 s.

**How it shows.** A lone replica's clock is a year ahead for one second, in which a transfer commits. The clock is put right, and the replica restarted. Every escrow is then refused as `expired`, in both modes. The operator has no way back. Three replicas shrug the same fault off.

**Promise broken.** ledger.md: "one bad clock moves it by at most that sum and 100 ms". It makes no exception for a lone replica, though such a clock breaks the published `skew`.

**Cause.** With no peers, the median in `Group.Time` (replication/clock.go) is the replica's own clock. The check after a jump, `askTime`, asks a majority, which is itself. `Book.Advance` never goes back.

**A way to fix it.** When a lone replica's clock jumps far beyond its ticks, hold commands until the new time has lasted a while, and beyond some limit until the operator confirms it. Do not write the old time meanwhile: after a real pause that would make late claims timely. A clock that is wrong at start needs the same check against the log. Not tried.
