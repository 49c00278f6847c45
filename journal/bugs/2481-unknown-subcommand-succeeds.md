# 2481. A misspelt command, such as `relay accounts frezee`, does nothing and exits with 0

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestAnUnknownCommandIsAMistake`

**How it showed.** The command printed its parent's help, and a script took the account for frozen.

**Cause.** Cobra refuses an unknown word only under the root.

**The fix.** Every command that only has others under it refuses any word, with the status 2. One walk of the tree does that, so a new command cannot forget it. It costs nothing.
