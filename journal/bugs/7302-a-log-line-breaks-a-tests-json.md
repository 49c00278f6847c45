# 7302. A line of a command's log breaks a test that reads its JSON

- State: fixed
- Class: E
- Takes: a busy machine
- Found by: an independent trial
- Tests: `TestLedgersReconcileUnderLoad`

**How it showed.** `invalid character '/' after top-level value`, in 1 of 2 runs on overloaded cores.

**Cause.** The test kit's. It joined a command's two outputs and decoded them as JSON, so a dated line of the log broke that. The program keeps the two apart, as it should.

**The fix.** `lab/e2e` has one way to read a command's JSON. It decodes the standard output, and fails at anything but log lines of the level `INFO` on the other. We first allowed any level, which an independent reader found weaker. `lab/banks` joins the two as well, but only in a wait that reads again.
