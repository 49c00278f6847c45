# 605. A customer's stream has no heartbeat while its token is in debt

- State: fixed
- Class: E
- Takes: plain use
- Found by: a tester of the clients
- Tests: `TestAStreamHasAHeartbeatWhileItsTokenIsInDebt`

**How it showed.** With 60 calls for history open, the same token's stream was silent for 6.1 s. A follower takes 3 s for a break.

**Cause.** The stream waited for the token's debt after every wake, even with no events to pay for. A new stream waited likewise before its first line.

**The fix.** A stream beats during both waits, and does not wait if it has no events.

**What it costs.** Nothing. Events still wait until they are paid for.

**The tests.** The test, which is a slow one, fails in both ways without the fix. On real processes the longest silence was 1.0 s.
