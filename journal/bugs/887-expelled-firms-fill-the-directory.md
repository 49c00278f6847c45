# 887. Once a thief of the keeper's key has filled the directory, no new firm spreads, even after the theft is mended

- State: fixed
- Class: E
- Takes: a stolen keeper's key, for two hours
- Found by: a tester of the core
- Tests: `TestANewFirmSpreadsThoughManyHaveBeenExpelled`

**How it showed.** The thief admits 8,192 firms. The keeper starts a new directory and expels them all, and every node reloads. A firm that joins afterwards is known only to the nodes whose own files list it.
A wiped notary whose file lacks that firm does not become ready: we waited a minute. With 1,000 firms the newcomer spread, and the notary was ready in 2 s.
It showed on real processes, in this release and the last. The nodes were given the thief's firms by a file, since from peers they take one a second.

**Promises broken.** P66 and P69.

**Cause.** `newAdmissions` takes nothing from a peer once `maxFirms` names are held. Expelled firms count, and are held for good.

**The fix.** Expelled firms no longer count against a peer's new member. They still count against a peer's expulsion of a firm that is not held, so peers can bring at most 8,192 of each, and only the operator's file makes more room.
The test now builds its expulsions through `With`, where it had written them into the register's map. We did not repeat the run on real processes.
