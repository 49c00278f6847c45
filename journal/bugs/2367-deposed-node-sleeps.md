# 2367. A takeover takes 12 s

- State: fixed
- Class: E
- Takes: five short hangs before it
- Found by: an independent trial
- Tests: `TestANodeThatIsDeposedOftenStandsByAtOnce`

**How it showed.** This is finding F67. After five takeovers in five seconds, the next took 12 s.

**Cause.** Each spell of waiting had a new core. So that a lying home ledger could not restart those without end ([bug 1880](1880-home-ledger-stops-a-connector.md)), a node that was deposed often slept before it stood by again.

**The fix.** The core that still lingers from the last spell waits again, and the sleep is gone. The same takeover took 0.4 s.

**Cost.** None.
