# 2512. An order whose key is in doubt is told that its ledger is down

- State: fixed
- Class: B
- Takes: a restore and a waiver
- Found by: an independent trial
- Tests: `TestAnOrderWhoseKeyIsInDoubtIsToldWhy`

**How it showed.** After a waiver, an order whose key was in doubt was told that its ledger "is down, cut off or overloaded", though that was serving.

**Cause and fix.** The wallet had one wording for `unavailable`. It now says that a restore has left the key in doubt.
