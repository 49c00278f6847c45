# 2319. A ready standby exits at its takeover, and the payments under way are never claimed

- State: fixed
- Class: A
- Takes: its port is taken, and distance
- Found by: an independent trial
- Tests: `TestAConnectorWhoseTakeoverFailsGoesOnClaiming`, `TestAConnectorWhoseTakeoverHangsGoesOnClaiming`

**How it showed.** This is finding F19. Another program had a waiting connector's port. Told to take over, the node exited, again after each restart, and five payments were paid out and never claimed.

**Cause.** Any error of the active core ended the process, and with it the waiting core that was still claiming. That core was also stopped a fixed time after the order to take over, even if the active one had not opened its disk by then.

**The fix.** The waiting core goes on without a break, and stands by again, so that the takeover is tried once a second. The node logs the error, and is not ready until a takeover works or it is reloaded.
The time for which that core lingers counts from when the active one runs. None of the five payments is lost now.

**Not chosen.** Listening while the node waits. A refused connection is how the home ledger tells at once that no node is active, and it would cover only this one error.

**Cost.** None.
