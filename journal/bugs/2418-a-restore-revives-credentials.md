# 2418. A restore brings ended tokens back

- State: open
- Class: C
- Takes: operator's act (restore)
- Found by: a review
- Tests: `TestATwinThatIsFirstToARestoredLedgerDoesNotServe`, `TestATwinThatIsFirstToARestoredLedgerStopsIfItsTokenWasChanged`, `TestATokenThatWasRotatedInTheLostTimeStaysEnded`, `TestARestoreKeepsWhetherARotationCanBeRepeated`, `TestAStandbyRemembersTheGrantsThatARestoreLoses`, `TestATokenWhoseRotationIsLostEverywhereWaitsForItsHolder`

**How it showed.** This is item K18 of a review of 4ac16274. A restore brought three kinds of ended credential back, since their ends were in the lost rows.
Each now stays ended if the node that serves after the restore has any record of its end. What is left was proposed as a limit. An independent review found that the arguments below hold, but the bug stays open, since none covers the copy that survives at the wallet's other node.

| Credential | It stays ended | What is left |
|---|---|---|
| An account's own token that was revoked | Always: a restore ends them all (bug 2303). | Nothing |
| A grant's token that was rotated, or [revoked](6021-confirming-all-revives-a-revoked-grant.md), in the lost window | If the wallet ran through the restore, or has its disk, or stood by and followed the rows, or the application makes any call with a later token. | With none of those, it works again once the holder confirms the grant, for whoever also has the application's key. |
| The provider's old token, in a process that slept while its successor ran | If the token's file on that machine has been changed. The process then stops, or stands by, before it uses a restored ledger's rows. | A machine that never got the new file serves under the old token, if it is first to the restored ledger. |

**The fix for grants.** A rotation under a holder's consent, and the first use of its token, are added to the file `rotations` and synced before they are answered. After a restore the wallet makes each later one again, while the grant is still suspended.
A standby also keeps the grants that it had followed before the new era, since the active node is often lost with the ledger.

- The first use is recorded too, since until then the old token can be exchanged for the new one again. A stamp alone, as first planned, would have had to end either that repeat or nothing.
- Each record has a proof under the provider's token, so that a thief of the disk cannot leave a token there that outlasts the remedy.
- A disk that fails is logged and done without, and one that hangs costs calls 2 s in all. To refuse the rotation would keep the old token alive, which is the very harm.
- It costs two syncs for each rotation, shared between callers, and at most 128 MB. The last 100,000 rotations or more are kept. A grant whose latest is older than those has no record.

**Why the rest cannot be told from honest callers.** Take two histories that share a backup. In one the credential is ended afterwards, and in the other it is not. In both the ledger is restored, and every other node of the wallet is down.

- *A grant.* The wallet's disk is lost. The ledger, the wallet, the caller and its request are then the same in both, so the answer is too. A token that was issued in the lost time is no easier: its stamp shows that the wallet issued it, and not that it was the last.
- *The twin.* Its memory and its files are the same in both, and no other node knows a provider's token. A plain restart on that machine would serve under the old token too, with no restore at all.

So the only complete fix refuses the honest case too: every grant would end at a restore, and every wallet would have to be restarted. The guides promise otherwise, and `TestAWalletThatRunsThroughARestoreKeepsRotatedTokensEnded` needs a process that sees just what the twin sees to go on serving.
An independent review checked this argument before the fixes above, which are the partial ones that it asked for. One copy is still not used: the file of a wallet's other node, if the one that serves never read those rotations. It keeps on its own disk those that it did read ([7402](7402-a-rotated-token-returns-at-the-other-node.md)).

**What waits, and what ends it.** No grant works after a restore until `relay confirm`. The wallet's log says that a rotated token may be back, and to have the application call first or to revoke the grant. The provider's guide has the token's file checked on every machine.

**What failed.** [The table of kinds](../kinds-of-rows.md) does not end it, since whoever confirms a grant cannot know which token was the last. To have a confirmed grant's token count as expired would mend nothing, since an expired token can be rotated.
