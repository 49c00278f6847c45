# 1840. Voters that a restore left behind come back, and serve beside the restored ledger

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: the trial of membership
- Tests: `TestVotersThatARestoreLeftBehindStayOut`

**How it showed.** Three voters were killed. Their follower was listed as the only voter, and restored. When the three were started again they took the new entry, elected a leader and were ready. Of six issues that the operator then made, the restored ledger had three, and all six were confirmed. A wallet that has seen the new era would have stopped the old one, but a command keeps no heads.

**Cause.** By their own roster the three needed no answer from the follower, so they set aside its answer from another history.

**The fix.** A replica that is not listed as a voter ends no survey once a listed voter has answered from another history, and stops leading if that voter is running. Old voters that cannot reach the restored one still serve whoever reaches them, until a member shows them a head. So the guide says to remove them.
