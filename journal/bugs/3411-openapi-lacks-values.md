# 3411. The OpenAPI document lacks two actions, and most codes of failure

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestTheDocumentHasEveryValueThatTheAPICanSend`, `TestTheAPIsDocumentHasEveryTypeOfWebhook`

**How it showed.** The audit log gave `rename`, which its `enum` did not have, and nor had it `reopen`. Codes as common as `insufficient_funds` were nowhere in "the reference for every call, field and error".

**Cause.** Tests held the document's routes and fields against the code, and not its values.

**The fix.** The schema `Code` lists and explains every code. It is open, since another firm may give a name of its own. A test reads the constants and literals from the source, compares each list both ways, and says which line to add.
