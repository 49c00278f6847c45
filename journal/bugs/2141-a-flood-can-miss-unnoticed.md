# 2141. A notary's second flood can fall on a committee that wallets have left, and the audit may not notice

- State: fixed
- Class: E
- Takes: the workload `flood`; the product is not affected
- Found by: reading a run's escrows
- Tests: `TestDustDoesNotHideThatANotarysFloodHasMissed`

**How it showed.** In `flood` at 400,000 an hour for 50 s, wallets had moved to another committee when the last flood began. The same two notaries attacked again, and there was no `attack_missed`.
That length [is now refused](../siege-or-surge.md#two-other-workloads-when-shortened-to-50-s). We have not checked that wallets are back in time at the default length. `flood-seated` has no other committee.

**Cause.** The driver picked the committee with the most escrows since the run began. The audit counted every escrow around the flood's start, so at a low rate the attackers' own dust probably outnumbered the honest payments.

**The fix.** The audit leaves the attackers' own escrows out, so a flood that misses fails the run. The driver's counts halve each second, so it picks the committee that is in use. The test covers the audit; the shortened `flood` was not run again.
