# 977. After a restart, an app that queues its list sees what became of old bills after its key was withdrawn

- State: fixed
- Class: C
- Takes: a stolen client's key with a token to list, and a restart
- Found by: a tester of the fix of bug 976
- Tests: `TestAReadShowsNothingOnceItsPassHasEnded`

**How it showed.** As [bug 976](976-revoked-grant-lists-later-state.md), but the client's published key is withdrawn, and the grant is left. A new list gets 401.
Half a second later a bill from before the restart is completed. The queued list shows it as completed, some 2 s after the withdrawal.
On real processes it did so in three tries of three. It did not without the 115 lists, or before the fix of [bug 941](941-long-lists-stop-open-payments.md).

**Promise broken.** A withdrawn key no longer works. P35 names only tokens, and P36 only spending, so this is the sense of P35 and not its letter.

**Cause.** `stillCurrent` checked the token again, but not the key that signed the request.

**The fix.** It now also verifies the signature again, against the keys that are published by then. On real processes the queued list then got 401, in three tries of three.

**Cost.** A list fetches a distant client's keys twice. So a wallet serves 200 such lists a second in all, in place of 400: at 300 a second, a sixth got 429 and the rest took 0.9 s. One whose signature expires while it waits gets 401.

**The test** holds the turn at pages while a key is withdrawn and an inherited bill is completed. It fails without the fix.

**Since then.** The mechanism of this fix has been replaced, and its test went with it. The list above has [what covers the bug now](../replaced-tests.md).
