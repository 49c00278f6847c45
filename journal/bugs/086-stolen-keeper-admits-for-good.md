# 86. A firm that was admitted with a stolen keeper's key cannot be expelled, even by a new keeper

- State: fixed
- Class: C
- Takes: a rare fault
- Found by: the opening review
- Tests: `TestANewKeeperCanExpelWhomAThiefAdmitted`, `TestANewKeepersWordCountsAtAReloadAndIsNotUndone`, `TestAKeeperCanExpelAFirmThatOnlyTheNodesKnow`

**Seen at ccfae1d** (unit test): "the node has started on the new keeper's file, which expels the thief, and still takes the thief's links"; 1 of 1 run, 0.1 s. The control passes.

**How it showed.** A thief with the keeper's key admits its own firm, with the highest serial. The keeper starts a new directory under a new key, and expels that firm. A node that installs the file still takes the thief as a member. Only deleting `data/directory` helps, which forgets every identity too.

**Promise broken.** threat-model.md, if the keeper's key leaks: "Start a new directory from the same entries."

**Cause.** A node's memory does not say which keeper signed each admission. `Register.admit` compared serials across keepers, and a new directory's start again from 1.

**The fix.** When two admissions for a name differ, one that the present keeper signed overrules one that it did not, whatever their serials. The name keeps its identity. This holds at a start and at a reload. A firm that the new file does not mention stays a member, or a change of keeper could cut a connector off from a ledger that it has only heard of. The threat model now says to expel the thief's firms by name.

**What it costs.** Two signatures are checked for each admission that differs. No format changes.

**The tests.** Without the fix the node still took the thief's links. With it the test passes. The second test covers a reload, and the old admission's being offered again.

**What a tester of the fix found.** The remedy could not be followed, because expelling a firm took its signed entry, which only the nodes had.
`relay directory` and `relay directory remove` now take `--config`, and read the members that a node knows. The last test failed before that, and passes.
