# 1254. An untraced break stays listed after its hop has been put back

- State: fixed
- Class: B
- Takes: a restore that loses payments from before the upgrade
- Found by: the attack on eras
- Tests: `TestAnUntracedBreakEndsWhenItsHopIsPutBack`

**How it showed.** A middle ledger was restored from a backup that 701b10d5 had written. The second connector looked before the first had paid it again, and listed two `untraced` breaks that never went away. An operator who believed them would pay it twice.

**Cause.** Such a break names the payout, on another ledger, so no escrow here mends it.

**The fix.** A connector takes it back when it finds the incoming escrow put back, for a payout that has no note.
