# 887. Once a thief of the keeper's key has filled the directory, no new firm spreads, even after the theft is mended

- State: open
- Class: E
- Takes: a stolen keeper's key, for two hours
- Found by: a tester of the core
- Tests: `TestANewFirmSpreadsThoughManyHaveBeenExpelled`

**How it shows.** The thief admits 8,192 firms. The keeper starts a new directory and expels them all, and every node reloads. A firm that joins afterwards is known only to the nodes whose own files list it.
A wiped notary whose file lacks that firm does not become ready: we waited a minute. With 1,000 firms the newcomer spread, and the notary was ready in 2 s.
It showed on real processes, in this release and the last. The nodes were given the thief's firms by a file, since from peers they take one a second.

**Promises broken.** P66 and P69.

**Cause.** `newAdmissions` takes nothing from a peer once `maxFirms` names are held. Expelled firms count, and are held for good.

**Why it is open.** No fix has been tried. The bound could leave out the expelled, since only the operator's file can bring an expulsion of a firm that is held.
But a peer can bring the expulsion of a firm that is not held, so those need a bound too, and a thief could then fill both. The allowance for a new link is sized for 8,192 firms in all.
