# 2825. `directory add` refuses a revocation that was signed during a dispute

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: an independent trial
- Tests: `TestABackdatedRevocationStillCountsAsTheLastReplacement`

**How it showed.** In the history of bug 755, the revocation of a replica's key was said to be "made from an old copy", though it was signed with both branches shown. It had to wait until the dispute over another node was settled. No release had this bug.

**Cause.** An entry counted as knowing of another branch only if it listed or revoked that branch's successor. Since the fix of 755 it may rightly do neither.

**The fix.** An entry that notes the successor's key as disputed knows of it too.
