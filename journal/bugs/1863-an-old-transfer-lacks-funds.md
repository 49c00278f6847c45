# 1863. A repeat of a desk's old transfer is told `insufficient_funds`

- State: fixed
- Class: B
- Takes: its volume moved away, and less free money than it moved
- Found by: the independent trial of the horizon
- Tests: `TestATransferLeavesWhatPaymentsHaveBeenPromised`

**Cause.** The desk took `archived` for an empty slot, and judged the transfer as a new one. No money moved twice.

**The fix.** It answers `too_old`.
