# 2419. Letters use a cipher of our own and short pseudonyms, which have had no independent review

- State: open
- Class: C
- Takes: unknown
- Found by: a review
- Tests: none

**How it showed.** This is item K19 of a review of 4ac16274, which read the journal and ran nothing. Letters, stubs and trails use a home-made SIV construction with a tag of 16 bytes, and pseudonyms have 42 bits. No break is known; it was reviewed only by reading.

**Cause.** a2d83de7, to save bytes. Sources: Issue 39's note.

**What was tried.** No fix has been tried yet.
