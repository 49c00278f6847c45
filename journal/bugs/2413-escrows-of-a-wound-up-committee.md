# 2413. Atomic escrows stay locked for good if a wound-up committee has a silent member, or a closing has no copy

- State: open
- Class: A
- Takes: rare
- Found by: a review
- Tests: none

**How it showed.** This is item K13 of a review of 4ac16274, which read the journal and ran nothing. Atomic escrows stay locked, or half done, for good: a wound-up committee with one silent or lying member or over f lost stores, or no copy of a closing. The guide's way out for a silent member can give a wrong verdict beside a liar.

**Cause.** By design. Sources: 570 ("fixed"); promise 6; journal/attack-on-winding-up.md.

**What was tried.** No fix has been tried yet.
