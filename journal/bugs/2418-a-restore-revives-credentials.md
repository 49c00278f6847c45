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

**What was tried.** For the last two, nothing was built. In each, the restored ledger and the caller are just as they would be if nothing had been ended, so only refusing the honest case too would help. For a grant that means ending it at a restore, in place of letting its holder confirm it. For a process it means that every wallet must be restarted after a restore, which the guide promises is not needed.
