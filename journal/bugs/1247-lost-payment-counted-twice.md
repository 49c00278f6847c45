# 1247. A lost outgoing payment that is asked for again counts twice against its grant

- State: fixed
- Class: B
- Takes: a restore, and a repeat of a request
- Found by: the attack on eras
- Tests: `TestGrantsAndBillsCountWhatReconcilingPutsBack`

**How it showed.** A grant with a limit of 3.50 had spent 2.04, half of it in the lost window. Its application named the lost payment's quote again. No money moved, and the grant had 0.44 left.
With less room the repeat would have been refused as `insufficient_grant`, though it had been paid.

**Cause.** The payment was counted once as reconciling put it back, and again as its row was made anew.

**The fix.** A payment whose key has been counted takes nothing of its grant, and gives nothing back.
