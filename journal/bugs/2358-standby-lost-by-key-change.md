# 2358. A change of keys by the guide leaves the standby unable to take over, in silence

- State: fixed
- Class: D
- Takes: plain use
- Found by: an independent trial
- Tests: `TestTheGuidesStandbys`

**How it showed.** This is finding F58. After a change of keys by the guides, a standby could not take over, and logged nothing.

**Cause.** The guides said to copy the key file to the standby, and not to reload it. The ledgers then refused its old key.

**The fix.** A waiting node that is not ready reloads by itself if its key file has a new key. One that stays unready says so every 30 s. The guide now says to reload both, which spares the second that this takes.

**Cost.** A waiting node looks at its own readiness once a second.
