# 2904. A connector that thaws beside its successor fails many of its payments, until one is stopped

- State: fixed
- Class: E
- Takes: a connector with no standby, which freezes and is started elsewhere
- Found by: an independent trial
- Tests: `TestOneProcessOfAConnectorPrevailsOverItsThawedTwin`, `TestOfTwoProcessesOnlyTheOneThatTheDirectoryNamesServes`

**How it showed.** For the 30 s watched, each process was ready about a third of the time. Of 50 orders 13 failed, or 26 with links of 60 ms. Neither process logged anything. If the old machine stays frozen, all are paid.
No money was lost, though one claim used over half of its gap.

**Cause.** A new connection from a key ends the old one, and a lone connector has no rank. So each redials, and takes the other's links. A lone wallet exits when it is deposed, and a replica says what is wrong.

**What failed.** We put the time of its start in a lone connector's certificate. Peers turned the earlier process away, and it exited with status 3 once all its ledgers had done so. All 50 orders were then paid, with either kind of link.

But that lost money, in `TestAMemberRobsAConnectorWhoseOldProcessWakes`. An old machine that reboots has the later process, so the successor exited. The operator then stopped the old machine, and nobody was left to claim. The fix is undone.

**The fix.** The process that the directory does not name [stands aside](../twins.md) while the other is ready, and takes its links back when that goes. Notaries had the same bug, as [3020](3020-a-thawed-notary-serves-beside-its-successor.md).
