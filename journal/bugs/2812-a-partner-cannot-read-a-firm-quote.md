# 2812. A wallet of the release before refuses the repeat of a paid order that has a new firm quote

- State: fixed
- Class: B
- Takes: a takeover while only one of a wallet's two nodes is upgraded
- Found by: a review
- Tests: `TestTheReleaseBeforeCanReadAFirmQuotesID`, `TestPledgesTakeNoRoomInAStubAndLeaveANoteReadable`

**How it showed.** On the released program, the repeat of a paid order got `malformed`, as did a new order. By reading, that program would also crash on taking up such an order that was waiting.

**Cause.** The fix of [bug 2561](2561-a-firm-quote-and-a-lost-disk.md) put pledges after a dot in the ID.

**The fix.** They follow the name of the last hop's payee, which is sealed and which no release reads. The released program now answers the repeat with `paid`, and honours the quote.

**The same mistake elsewhere.** A stub carried the pledges too, some 80 bytes for each connector. A payment whose stub passes 900 bytes goes without one, and is not put back after a restore. A stub now leaves them out.

**Cost.** A second seal in a firm quote's ID.

**After a restore** a payment that is put back has the bare ID, and the released program answers its repeat with `key_reused`. An independent trial showed that, as its find 2932. The upgrade's first step rules it out: no ledger is restored until every wallet has been upgraded.
