# 2425. Made-up payments with one deadline make a closing that is too large to copy

- State: open
- Class: D
- Takes: hostile member
- Found by: a review
- Tests: none

**How it showed.** This is item K25 of a review of 4ac16274, which read the journal and ran nothing. Hours of made-up payments with one deadline make one closing that is drawn in memory, and over 512 MB cannot be copied.

**Cause.** Closings have no bound. Sources: journal/closings.md.

**What was tried.** No fix has been tried yet.
