# 2407. A connector with a standby can miss a claim if both its nodes restart

- State: open
- Class: A
- Takes: hostile member (home ledger), or operator's act; rare
- Found by: a review
- Tests: none

**How it showed.** This is item K7 of a review of 4ac16274, which read the journal and ran nothing. A connector with a standby can miss a claim: the shortened gap does not cover both nodes restarting, or a pair that one node's file lacks, together with two failovers.

**Cause.** 5ae0fc5e shortened the gap. Sources: 1880, 1883 ("fixed").

**What was tried.** No fix has been tried yet.
