# 2422. A ledger with a sound majority waits for an operator if a voter dies before a demoted replica is back

- State: open
- Class: D
- Takes: two ordinary faults
- Found by: a review
- Tests: `TestASoundMajorityServesThoughOneOfItWasDemoted`

**How it shows.** This is item K22 of a review. A ledger with a sound majority waits for an operator if a voter dies before a demoted replica is back. So does one that restarts before a demotion commits, or lacks a replica after a power cut of all. Universal claims lapse meanwhile. Its status names the command that ends the wait, `relay ledger --vouch`, as `TestASoundMajorityThatMustWaitNamesTheCommandThatEndsIt` shows.

**Cause.** The survivors cannot tell this from a run in which one of their disks is old.

**Why it must wait.** Z is demoted, and X dies. If Y and Z then confirmed a transfer, Y could restart on a backup from before that, meet X, and go on without it. Only one disk would be old, and Y and X would see just what they see after an ordinary restart.
To forbid that restart instead would stop a ledger whenever a replica restarted beside a lost one, which is far more common.

**What was tried.** [The journal](../demotion.md#what-no-rule-can-do) shows the two runs, and the model loses a commit under `-DSWAP`. A fix needs a witness outside the ledger.

**An independent review** found, by reasoning, that the argument holds within the present design. The fix named above is unbuilt, and not impossible.
