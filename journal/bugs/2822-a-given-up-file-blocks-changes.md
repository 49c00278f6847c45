# 2822. One refused reload has every later routine change of a ledger's entry refused

- State: fixed
- Class: E
- Takes: an operator's act
- Found by: an independent trial
- Tests: `TestAFileThatWasGivenUpHoldsUpNoRoutineChange`

**How it showed.** A firm reloaded once with a mistaken file, gave that up, and put the right one back. A routine `relay keys change` for another node was then refused. No release had this bug.

**Cause.** The fix of [713](713-reload-forgets-the-other-entry.md) keeps the refused entry for good, and every command that signs let it raise a dispute. If that file was damaged, even a revocation failed.

**The fix.** Only the commands that mend read it: `relay keys sign --config`, `--stolen` and `--replace`. The last two warn of a damaged file, and go on.
To delete it at the next good reload was the other way. That would bring 713 back for a firm that puts its main file in place and reloads before it mends.

**Cost.** Those three commands still name the node in doubt, until it has been dealt with as they say.
