# 763. `relay check` passes a replica whose store belongs to another user

- State: fixed
- Class: E
- Takes: an operator's act
- Found by: a tester of the operator's tools
- Tests: `TestCheckJudgesADataFolderAsTheServiceWillFindIt`

**How it showed.** A backup was copied into place as root, and only its folders were given to the node's user. `relay check` said that all was well, and the start failed on `replica/state/LOCK`.

**Promise broken.** operations.md: "`relay check` makes the checks of a start".

**Cause.** It looked for each store's lock one level down, and a replica's is two.

**The fix.** It tries that one too.

**The test.** Its case "so is a replica's" fails without the fix.
