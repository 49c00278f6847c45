# 1003. After a restore, a connector may log a loss that then mends, and a wallet may list a break late

- State: fixed
- Class: B
- Takes: a restore
- Found by: the simulator, in 2 of 3,000 seeds
- Tests: `TestABreakIsALossOnlyWhileNobodyWillPutItsHopBack`

**How it showed.** In a seed or two of 3,000, a connector logged and counted a loss for a hop that was put back 9 s after it was listed as a break. The late break of this page's title is [bug 1700](1700-restore-audit-settles-before-a-wallet-has-checked.md).

**Cause.** It waited 5 s, where the true condition is that nobody is left who could put the hop back. And it never looked again.

**The fix.** The connector follows the restored ledger's list, also after a restart. It warns that the payment is in doubt, and logs a loss only when every connector has finished or been waived, or the operator dismisses the break.
If the break is paid later, it logs that the loss has been made good, and takes it off the count. No seed of 3,000 showed it at 4ac16274, so the test plays the ledger itself.

**What failed.** Waiting for waived connectors too. One that never comes back would have kept the loss from being reported, and a test showed that. Earlier, an audit that excused such reports was undone.

**Cost.** One field in `Breaks`, and a reading of the list while a break is open, from twice a second down to once a minute.
