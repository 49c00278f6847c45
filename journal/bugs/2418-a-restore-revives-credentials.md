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
| A grant's token that was rotated in the lost window | It works again once the holder confirms the grant, for whoever also has the application's key. |
| The provider's old token, in a process that slept while its successor ran | That process serves if it is first to the restored ledger. |

**Cause.** The revocations were in the lost rows.

**Why the last two cannot be told from honest callers.** Nothing was built, and nobody else has checked this argument.
Take two histories that share a backup. In one the credential is ended afterwards, and in the other it is not. The wallet's disk may be lost, and the successor is down. After the restore the ledger, the caller and its request are the same in both, so the answer is too.

So the only fix refuses the honest case too. Every grant would end at a restore, in place of waiting to be confirmed, and every wallet would have to be restarted. The guides promise otherwise.
To have a confirmed grant's token count as expired would pass the test and mend nothing, since an expired token can be rotated.
