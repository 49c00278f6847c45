# 1864. An incoming payment whose record is out of reach is judged afresh

- State: open
- Class: B
- Takes: a record in a volume that has been moved away, its escrow in a later one that has not, and a letter's key that has since been lost or revoked
- Found by: the independent trial of the horizon
- Tests: none

**How it shows.** We found this by reading, and have not reproduced it. `findRecord` takes `archived` for no record. If the letter can no longer be believed, history shows the payment as a plain transfer from the connector, and leaves out one that was refunded.
The amount and the balance are right. Only payments that were under way when the missing volume ended are affected.

**A way to fix it,** not tried. `Views` could pass the refusal on, so that the page is refused as `archived`.
