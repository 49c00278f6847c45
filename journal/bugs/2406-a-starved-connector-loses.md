# 2406. An honest connector loses universal payments when its machine or a ledger's is starved

- State: open
- Class: A
- Takes: overload
- Found by: a review
- Tests: `TestAConnectorThatIsStarvedBeyondItsGapLosesNothing`

**How it showed.** This is item K6 of a review of 4ac16274, which read the journal and ran nothing. An honest connector loses universal payments when its machine or a ledger's is starved, up to half of an account by default.

**Cause.** Beyond the published bounds, which the brief excepts; but relay's own timer exceeds them (861). Sources: 862 (closed by rewording P60); docs/threat-model.md.

**What was tried.** No fix has been tried yet.
