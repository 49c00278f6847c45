# 3035. `keygen ledger --config` marks a newcomer for a first run

- State: fixed
- Class: E
- Takes: no `directory.json` where the command is run
- Found by: a review
- Tests: `TestANewcomerIsNoFounderForWantOfADirectoryAtHand`

**How it showed.** The new folder had `first-run`, which is the operator's word that the ledger has never served. It founds nothing unless every voter has it, and none has a log.

**Cause.** Only the directory at hand was asked whether the ledger has voters.

**The fix.** That of the node that `--config` names is asked too. With neither, the command is the very one that founds a ledger.
