# 7140. A local network's settings are changed while its files are being written

- State: fixed
- Class: E
- Takes: a local network that is created with a setting for its connectors
- Found by: a review
- Tests: `TestNothingFromBeforeARestoreIsUsedUntilItsPaymentsAreCounted`

**How it showed.** That test failed under the race detector. We saw no wrong file.

**Cause.** Some nodes' files share a section. A setting was applied to one while another goroutine was writing the other.

**The fix.** All settings are applied before any file is written. It has no cost that we know of.
