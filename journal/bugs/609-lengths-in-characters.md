# 609. The API's document bounds `key` and `memo` in characters, and the wallet counts bytes

- State: fixed
- Class: E
- Takes: plain use
- Found by: a tester of the clients
- Tests: `TestTheWalletTakesTheLongestTextThatTheDocumentAllows`

**How it showed.** A key of 100 "é" fitted the schema, and was refused as `malformed`.

**Cause.** `maxLength` counts characters.

**The fix.** The document gives both bounds in bytes, in words and as `x-maxBytes`. The wallet is unchanged: a memo's bound is part of the protocol, and the receiver's wallet checks it too.

**What it costs.** A client that is generated from the document no longer checks these lengths by itself.

**The tests.** The test fails with the old document.
