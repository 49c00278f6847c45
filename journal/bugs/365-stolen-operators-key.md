# 365. After the guide's steps for a stolen operator's key, the thief can still issue money

- State: fixed
- Class: C
- Takes: a hostile member
- Found by: a tester of the operator's tools
- Tests: `TestAThiefCannotIssueAfterTheGuidesStepsForAnOperatorsKey`

**How it showed.** An operator followed "After a theft" for its own key. The reload said only that there is no `[admin]` section. The old key issued money 45 s later, in 2 runs of 2 on real processes.

**Cause.** The guide reloads the node whose key has changed, and an operator is not a node. So the revocation never left the folder.

**The fix.** The guide has steps for an operator's key, which reload the ledger's replicas.

**What it costs.** Nothing.

**The tests.** The test follows the new section on real processes: the thief can issue before it, and not after. The old guide had no such section, so the failure is the tester's run.
