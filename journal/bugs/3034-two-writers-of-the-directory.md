# 3034. Two spells of one node write its `directory` at once

- State: fixed
- Class: E
- Takes: a reload between two spells that overlap
- Found by: an independent trial
- Tests: `TestTwoSpellsEitherSideOfAReloadBothRemember`

**How it showed.** A connector's second node could not rename `directory.new`.

**Cause.** The lock that keeps two spells apart was made anew at each reload.

**The fix.** A process has one.
