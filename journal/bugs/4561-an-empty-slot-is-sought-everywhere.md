# 4561. An old export or statement is slow if a receiver's record of one of its payments is missing or late

- State: open
- Class: E
- Family: overload
- Takes: an archive in a store, and a wallet that was killed during a payment
- Found by: an independent trial
- Tests: `TestAnOldSlotThatIsEmptyIsNotSoughtInEveryLaterVolume`

**How it showed.** With 550 small volumes in a store, and after kills of the wallet, an export of 100 cursors had not answered in 45 s. The leader's one job for the archive was in `Reader.findOn`, and stayed there for minutes after the callers had left. No answer was wrong, and no payment waits for that job.

**Cause,** from reading the code. For each last hop whose record is not on the same page, the wallet asks the ledger for that record. It may have been written at any later time, so the ledger opens each later volume until it finds one, up to 1,024. In a store each costs some requests.

**Ways to fix it,** not tried. An export could ask only about the hops that executed within its period. A search could pass over the volumes that the guides show not to have its account.
