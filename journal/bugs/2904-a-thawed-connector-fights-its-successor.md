# 2904. A connector that thaws beside its successor fails many of its payments, until one is stopped

- State: fixed
- Class: E
- Takes: a connector with no standby, which freezes and is started elsewhere
- Found by: an independent trial
- Tests: `TestOneProcessOfAConnectorPrevailsOverItsThawedTwin`, `TestAProcessThatThawsDoesNotTakeItsSuccessorsLink`, `TestALoneConnectorEndsOnceAllItsLedgersHaveItsSuccessor`

**How it showed.** For the 30 s watched, each process was ready about a third of the time. Of 50 orders 13 failed, or 26 with links of 60 ms. Neither process logged anything. If the old machine stays frozen, all are paid.
No money was lost, though one claim used over half of its gap.

**Cause.** A new connection from a key ends the old one, and a lone connector has no rank. So each redials, and takes the other's links. A lone wallet exits when it is deposed, and a replica says what is wrong.

**The fix.** A lone connector's certificate has the time of its start. A peer turns a process away if its link was the last to end, and one that started later is linked. Once every ledger of its pairs has done so within 10 s, it exits with status 3. All 50 orders were then paid, with either kind of link.

| Option | Why not |
|---|---|
| The time alone | A successor whose clock is behind could never replace a process that hangs. |
| Only the order in which each peer met them | Two ledgers could choose differently, and the process that sees an execution could not claim it. |
| Exit on one ledger's word | That ledger could stop its claims on the others. |
| Never exit | It would keep the link of any wallet that its successor has no reason to call. |

**Cost.** If the new machine's clock is behind by more than the old process's age, it is the new one that exits after a thaw. Notaries had the same mistake, as [3020](3020-a-thawed-notary-serves-beside-its-successor.md).
