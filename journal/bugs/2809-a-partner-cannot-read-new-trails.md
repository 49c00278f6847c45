# 2809. Payments are not put back after a restore, if a connector's partner has the release before

- State: fixed
- Class: A
- Takes: a restore while only one of a connector's two nodes is upgraded
- Found by: an independent trial
- Tests: `TestTheReleaseBeforeReadsATrailThatHasARate`, `TestALedgerOpensOnceAConnectorCanReadItsTrails`

**How it showed.** An upgraded node paid out, its partner took over, and the sender's ledger was restored. Two confirmed payments were listed as `untraced`, and the ledger stayed shut. Upgrading the partner put them back, but left the breaks, and the ledger shut.

**Causes.** The fix of [bug 2575](2575-two-past-fees-in-a-day.md) gave the trail a new version, for a number that only a report needs. And a connector took back such a break only if the payout lacked a stub, never because its trail had become readable.

**The fix.** The trail has version 1 again. The number follows the escrow's ID, where no release looks. A connector that reads a trail takes back its break once the incoming hop is there.
A trail that cannot be read, as after a lost key, still keeps the ledger shut.

**Not chosen.** To fix only the second cause would leave the ledger shut until the upgrade, and the released program cannot be changed.

**Cost.** The trail of a universal payout has the escrow's ID, 32 bytes, which its slot used to stand for.
