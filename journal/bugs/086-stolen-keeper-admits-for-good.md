# 86. A firm that was admitted with a stolen keeper's key cannot be expelled, even by a new keeper

- State: open
- Class: C
- Takes: a rare fault
- Found by: the opening review
- Tests: `TestANewKeeperCanExpelWhomAThiefAdmitted`

**Seen at ccfae1d** (unit test): "the node has started on the new keeper's file, which expels the thief, and still takes the thief's links"; 1 of 1 run, 0.1 s. The control passes.

**How it shows.** A thief with the keeper's key admits its own firm, with the highest serial. The keeper starts a new directory under a new key, and expels that firm. A node that installs the file still takes the thief as a member. Only deleting `data/directory` helps, which forgets every identity too.

**Promise broken.** threat-model.md, if the keeper's key leaks: "Start a new directory from the same entries."

**Cause.** The node's memory does not say which keeper signed it. `readNetwork` (`config/entries.go`) takes it unchecked, as `Self`. `Register.admit` then compares serials across keepers, and the new directory's start again from 1.

**A way to fix it.** Let an admission in the operator's file replace one that the present keeper did not sign, whatever its serial. Keep the name's identity. `Register.After` needs the same for reloads. Not tried.
