# 902. A token without consent cannot be revoked while the ledger is down

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: a tester of the fixes
- Tests: `TestATokenWithoutConsentEndsThoughTheLedgerIsDown`

**How it showed.** With the ledger paused, revoking such a token got 504, and the token worked again once the ledger was back. Before the fix of [bug 827](827-paused-twin-honours-ended-token.md) it got 504 too, but had ended.

**Cause.** That fix asked the ledger before each use of such a token, and so before its revocation too.

**The fix.** Revoking the token, or cancelling its grant, takes the disk's word (`grantToEnd`). It is still confirmed only once the ledger has a new serial number, so repeat a call that got 504.

**What it costs.** A woken wallet answers 204, and not 401, to the revocation of a token that its twin has ended.

**The test** fails without the fix. On real processes the token got 401 after the pause with the fix, where it had got 200.

**Since then.** The revocation is a change to a row, which waits in the wallet until the ledger is back. If the wallet stops first it is lost, so a call that got 504 must still be repeated.
