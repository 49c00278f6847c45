# 2314. A notary with a new disk never becomes ready, and no member may stop

- State: fixed
- Class: D
- Takes: a lost disk after a winding up
- Found by: an independent trial
- Tests: `TestANotaryThatLosesItsDiskAfterAWindingUpCopiesTheClosingsAndIsReady`

**How it showed.** This is finding F14, on the unchanged programs of 4ac16274. Four members wound a committee up, and one then lost its disk. It took the old seat again, waited for a log that would never run, and was never ready.

**Cause.** Only each member's own store knew of the winding up.

**The fix.** A frozen member sends the others `WoundUp` each second. A seat that f+1 have so left is `deserted`: its member copies all the closings that the others have, and is then ready.
`Charters.Ended` would not do, since that also covers a committee that is retiring and still needs its members. Nor does the member freeze itself. It would then testify that its store is lost, when its operator may yet put that back.

`may-stop` at the other three still refuses, with a message that names the wound-up committee. That is true: it has no store to spare, and no notary can tell that no ledger holds an escrow under it.

**Cost.** One new message, three times a second from each frozen seat of four.
