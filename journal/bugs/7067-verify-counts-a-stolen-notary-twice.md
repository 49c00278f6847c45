# 7067. `relay verify` fails a good receipt because it counts one stolen notary twice

- State: fixed
- Class: E
- Takes: two directories that date one theft differently
- Found by: an independent trial
- Tests: `TestANotaryThatTwoDirectoriesRevokeCountsOnce`

**How it showed.** In a test, a receipt with one stolen notary of four counted as one that thieves could have made.

**Cause.** The command reads every directory that it finds, and counted revocations that differed, and not signers.

**The fix.** Each signer counts once, with the earliest time that any directory has.
