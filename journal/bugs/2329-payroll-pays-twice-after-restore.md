# 2329. A payroll between pooled customers calls posted rows failed, and `--retry-failed` pays them again

- State: open
- Class: A
- Takes: a restore by the guide
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F29, on the unchanged programs of 4ac16274. A payroll between pooled customers calls posted rows failed, and `--retry-failed` pays them again.

**What was tried.** No fix has been tried yet.
