# 1006. On a disk whose syncs take 100 ms, atomic refunds come over 2 s late

- State: open
- Class: E
- Family: overload
- Takes: a machine whose cores and disk are shared with other work
- Found by: several independent trials
- Tests: `TestRefundsArePromptOnSlowDisks`

**How it shows.** The outside check failed `refunds_are_prompt` in at least eight runs, by up to 9 s, with and without standbys, restores and short horizons. Nothing was lost. All shared their machine with builds and other networks.
In those that were examined, ledgers' commits slowed at the same time. The same checks passed in CI, which keeps its data in memory. `TestMadeUpPaymentsDelayNobody` also failed twice on that machine, in different cases.

**Cause.** Slow syncs are enough, and it is no regression. An abort at the deadline goes through the committee's log, and a refund takes about as long as 16 syncs. The promise of 2 s [assumes syncs of a few milliseconds](../../docs/notary.md#under-attack), and the check does not time them.

We delayed every `fsync` and `fdatasync` with `strace -e inject`, on `tiny`'s network with seven notaries and its data in memory. Each cell is one run, of some 465 refunded escrows, on two shared cores.

| Added to each sync | 701b10d5: median and latest refund, in ms after the deadline | 2ad1b935 |
|---|---|---|
| Nothing | 154; 437 | 140; 301 |
| 25 ms | 574; 965 | 528; 870 |
| 50 ms | 987; 1,418 | 895; 1,265 |
| 100 ms | 2,251; 3,278 | 1,794; 2,641 |
| 200 ms | 5,086; 7,216 | 3,433; 4,867 |

In the failed runs that were examined, a commit took 330 to 420 ms, or a new file 50 to 250 ms, which fits. Their syncs were not recorded, so another cause beside this one is not ruled out.
These runs had no faults, standbys or short horizon, and `TestMadeUpPaymentsDelayNobody` was not examined.

**A way to fix it.** Not tried. An abort on which all members agree could take the fast path, which needs one sync of theirs. The check could record how long syncs take.

**With credits.** Its test still fails, with 300 refunds over 2 s late and 22 escrows held too long. The load is light, so credits have no bearing on it.

**At the last check.** It is not closed. On a busy machine its test failed again, with 79 refunds over 2 s late, 149 escrows held too long, and 616 orders told `busy` for others' load.
