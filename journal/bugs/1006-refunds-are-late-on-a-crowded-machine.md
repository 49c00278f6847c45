# 1006. On a crowded machine, atomic refunds come seconds late, and the cause is not proved

- State: open
- Class: E
- Takes: a machine whose cores and disk are shared with other work
- Found by: several independent trials
- Tests: none

**How it shows.** The outside check failed `refunds_are_prompt` in at least eight runs, by up to 9 s, with and without standbys, restores and short horizons. Nothing was lost. All shared their machine with builds and other networks.
In those that were examined, ledgers' commits slowed at the same time. The same checks passed in CI, which keeps its data in memory. `TestMadeUpPaymentsDelayNobody` also failed twice on that machine, in different cases.

**What to do first.** We suspect the shared disk, but closings, the notaries' rarer log entries and their clock beats are all newer than the last quiet run. On a quiet machine with a real disk, run
`RELAY_CHECK_HORIZON=3 lab/check/setbacks.py --seed 1861 --only restore:B:40`, `lab/check/run.py --standbys --seed 3` and that test, by turns with 0f8143a6 where it can.
