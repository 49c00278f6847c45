# 7138. New bills show that they have received nothing, while volumes from a pause in Open Payments are away

- State: fixed
- Class: B
- Takes: Open Payments turned off for a while, the volumes of that time moved away, and then turned on again
- Found by: a review
- Tests: `TestABillIsCountedBeyondVolumesThatTheCountWaitsFor`

**How it showed.** We looked for the mistake of 7131 elsewhere. With no restore at all, a new bill was paid 7,000 and showed 0. The last release does the same.

**Cause.** The count went on from its place, in order, and waited at the first volume that was away.

**The fix.** It still waits there, so that nothing is skipped. Meanwhile a second reader counts what bills are paid beyond the gap. That moves no place, and each payment's mark keeps it from counting twice when the first reader comes to it. For a payment within the gap, see 7139.

**Cost.** While the gap lasts, each start of the wallet reads the history beyond it again.

**Why it was missed.** No test moved volumes away from under this count. The simulator and `lab/life` make no Open Payments calls, and `lab/check` and the audit see no answer of theirs.
