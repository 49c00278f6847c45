# 7319. Statements can lack payments after three restores under format 4.2

- State: open
- Class: B
- Takes: under format 4.2, two restores within 72 minutes, and then one from a newer backup of the first one's era
- Found by: a review
- Tests: `TestAVolumeThatNamesNoEraHidesNoPaymentThoughItsEraBeganSoonAfterAnother`

**How it shows.** As [7314](7314-an-abandoned-era-hides-payments.md) did. We have seen it only in the test.

**Cause.** A seal of format 4.2 names no era, so the reader knows an abandoned era's volume only by the cursors that it leaps over. If that era began within 2^32 microseconds of its parent, the leap is too short to tell from changes. No volume that is sealed today is affected.

**A fix** would treat every such volume that a restore cuts short as unproven. We have not tried that, since it could hold back sound volumes of earlier releases. To move the abandoned era's volumes out of the archive, and remove `.guides`, should end it.

**Why it was missed.** As for 7314.
