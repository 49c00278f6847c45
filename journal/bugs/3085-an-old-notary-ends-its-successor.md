# 3085. A notary that started while it was cut off ends its successor

- State: fixed
- Class: D
- Takes: a notary that restarts while it is cut off, is started elsewhere, and then gets its line back
- Found by: an independent trial
- Tests: `TestANotaryThatNeverJoinedDoesNotEndItsSuccessor`

**How it showed.** The guide said that the old process exits with status 3. But it is the serving successor that does, with "this notary has been started again elsewhere", and no supervisor restarts that.
The old process is ready, at an address that nobody dials any more. So `may-stop` lets another member of the four go, and all 10 atomic orders then get `unavailable`. That happened in both of two runs, on processes.
If the old process had joined before it was cut off, it exits and all 10 are paid.

**Cause.** The fix of [3020](3020-a-thawed-notary-serves-beside-its-successor.md). `replaced`, in `notary/rejoin.go`, takes the last process to join for the last to have started. One that has yet to join still asks for the next life, whoever has the present one. Before that fix both ran on, and all 10 were paid.

**The fix.** That of 3020 is undone, since this was the worse bug. 3020 was later [fixed in another way](../twins.md), in which neither process exits.
