# 860. A SIGHUP during a start ends the node, and systemd does not start it again

- State: fixed
- Class: D
- Takes: an operator's act
- Found by: a reader of the operator's tools
- Tests: `TestAHangupDuringAStartIsAReload`

**How it showed.** A script that changes a file and signals every node can meet one that is just starting. On a busy core, a replica with Meridian's directory died of a SIGHUP at any time in its first 200 ms.
systemd counts that signal as a clean exit, so `Restart=on-failure` would leave the node down.

**Cause.** A node began to listen for SIGHUP only after it had loaded its configuration and checked its directory.

**The fix.** It listens first, and reloads once it has started. The signal can still end it before any of its own code runs, which on that core was between 20 and 40 ms.
So `deploy/relay@.service` now has `RestartForceExitStatus=SIGHUP`. That line follows systemd's manual, and was not run under systemd.

**What it costs.** Nothing.

**The test** holds a replica in the middle of reading its configuration, and signals it. Without the fix it ends with "signal: hangup".
