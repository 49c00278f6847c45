# 2418. A restore brings ended tokens back

- State: open
- Class: C
- Takes: operator's act (restore)
- Found by: a review
- Tests: `TestATwinThatIsFirstToARestoredLedgerDoesNotServe`, `TestATokenThatWasRotatedInTheLostTimeStaysEnded`

**How it showed.** This is item K18 of a review of 4ac16274. A restore brought three kinds of ended credential back.

| Credential | Now |
|---|---|
| An account's own token that was revoked | Fixed with bug 2303: a restore ends them all. |
| A grant's token that was rotated in the lost window | It ends as soon as the application makes any call with a later one, even while the grant is suspended (`TestATokenFromTheLostTimeEndsEarlierOnesWhileItsGrantIsSuspended`). If the application has made none, it works again once the holder confirms the grant, for whoever also has the application's key. |
| The provider's old token, in a process that slept while its successor ran | That process serves if it is first to the restored ledger. |

**Cause.** The revocations were in the lost rows.

**Why the last two cannot be told from honest callers.**
Take two histories that share a backup. In one the credential is ended afterwards, and in the other it is not. The wallet's disk may be lost, and the successor is down. After the restore the ledger, the caller and its request are the same in both, so the answer is too.

So the only fix refuses the honest case too. Every grant would end at a restore, in place of waiting to be confirmed, and every wallet would have to be restarted. The guides promise otherwise.
To have a confirmed grant's token count as expired would pass the test and mend nothing, since an expired token can be rotated.

**An independent review** checked this argument, and finds that it holds for a complete fix, but does not rule out a partial one.

- A token that was issued in the lost time, and then rotated, is no easier to tell. Its stamp shows that the wallet issued it, and not that it was the last. So to refuse only the backup's own token would not do, and every grant would indeed end.
- The sleeping twin has heard nothing of its successor, and no other node knows a provider's token. Only a restart of every wallet after a restore would end it.
- The argument needs the wallet to have lost what it knew. One that runs through the restore has the lost rows in memory, and drops them. It could keep each grant's latest token instead, and so could one that wrote them to its disk.
  That would narrow the bug to a restore that also loses the wallet. It was not built, so for a wallet that survives, the bug is untried, and not shown to be beyond mending.

**[The table of kinds](../kinds-of-rows.md) does not end it.** A grant already waits for a confirmation, and whoever gives that cannot know which token was the last. The provider's token is in a file, and the only word that the old token could not give too is a reload by the node's operator. To require that of every wallet after every restore would break the documented steps, and was not done.
