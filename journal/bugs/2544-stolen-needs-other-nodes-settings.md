# 2544. `keys change --stolen` leaves a dispute unsettled, with no warning, unless it is given the node that remembers it

- State: open
- Class: D
- Takes: an operator's act
- Found by: an independent trial
- Tests: `TestARevocationSettlesADisputeWithoutTheOtherNodesSettings`

**How it shows.** This is what is left of [754](754-stolen-does-not-settle.md), and the test is that bug's first. Without `--config` the command succeeds, but does not revoke the first successor's key, and `relay keys sign` refuses as before.

**The way out** is to give the `--config` that showed the dispute, as the guide says.

**Cause.** Nothing that the command reads knows of the other key. Page 754 says why a refused command leaves no note of it. Nothing more has been tried.
