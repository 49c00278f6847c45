# 1800. A standby that is made for a connector with a desk does not start

- State: fixed
- Class: D
- Takes: `relay keygen standby`, after the desk has been opened
- Found by: an independent trial
- Tests: `TestASecondNodeGetsTheDesksToken`

**Cause.** Its file named the desk's token, which was not among the secrets that were copied.

**The fix.** It is copied too.
