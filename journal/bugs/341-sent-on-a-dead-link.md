# 341. A starved wallet says "signed and sent" of an acceptance that it wrote to links that had ended

- State: fixed
- Class: B
- Takes: an ordinary fault
- Found by: a developer of the wallet
- Tests: `TestAnAcceptanceIsNotCalledSentOnLinksThatHaveEnded`

**How it showed.** The notaries' links end while a starved wallet's round goes on. A customer's acceptance is answered 200 at once, though the signature went nowhere. The core took it for sent too, and sent it only with its first repeat.

**Cause.** The fix of [bug 64](064-accept-answered-before-sent.md) took `SendNow`'s result for "sent". That says only that the mesh has a connection on its books, and a connection stays there until the core has heard of its end.

**The fix.** The API counts only connections that are open (`Mesh.Linked`). An acceptance is sent once it has gone to a quorum, and to as many members as were linked when the offer was listed. Otherwise the call waits, and the core sends it in its next round.

**What it costs.** Acceptances of the offers that were open when a notary went down are sent twice. No format changed.

**The tests.** The test stops every notary during a long round. Without the fix the call returned at once. With it, the call lasts as long as the round.
