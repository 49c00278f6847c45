# 1821. A `Signed` crashes a sender's wallet whose directory lacks a ledger of the payment's route

- State: fixed
- Class: D
- Takes: a wallet that has lost its disk with a universal payment held, and has yet to hear again of a ledger on its route
- Found by: a tester
- Tests: `TestAnOriginThatHasLostPartOfItsDirectorySurvivesASigned`

**How it showed.** The wallet asked for the client of a ledger that it did not know, and panicked. The receiver's wallet could repeat that at each start, until the payment expired.

**The fix.** It claims nothing on such a route, as it already did for a connector's `Replay`.
