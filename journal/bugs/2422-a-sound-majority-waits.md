# 2422. A ledger with a sound majority waits for an operator if a voter dies before a demoted replica is back

- State: open
- Class: D
- Takes: two ordinary faults
- Found by: a review
- Tests: none

**How it showed.** This is item K22 of a review of 4ac16274, which read the journal and ran nothing. A ledger with a sound majority waits for an operator if a voter dies before a demoted replica is back; 701b10d5 served. So does one restarted before a demotion commits, or missing a replica after a general power cut. Universal claims lapse meanwhile.

**Cause.** By design. Sources: journal/demotion.md; 312, 1302.

**What was tried.** No fix has been tried yet.
