# 2142. On a starved machine, a hop without consents was stamped 54 ms before its incoming escrow

- State: open
- Class: E
- Takes: a machine that is far short of CPU
- Found by: the outside check
- Tests: none

**How it showed.** `lab/check/run.py --seed 21402 --seconds 30` at bd774245, on two shared cores, breached `early_only_with_consent` once. It also failed because the checker stalled for 7 s. Both escrows executed, and nothing was lost on them. The run was not repeated.

**Cause.** Not proved. The check compares two ledgers' times. It first saw the outgoing escrow 540 ms *after* the incoming one, and that ledger stamped no other escrow in the next second.
So a leader that was kept from its CPU probably gave the entry a time from before the command had come, and nothing was locked early.

**What to do first.** Find out whether an entry's time can precede the arrival of its commands.
