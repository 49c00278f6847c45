# 5452. The console leaves the operator's book out, and does not say so

- State: fixed
- Class: E
- Takes: an operator's file with no `[admin]` section
- Found by: an independent trial (G45)
- Tests: `TestAConsoleSaysWhyItHasNoBook`

**How it showed.** The guide says that the console has the book if it is given the operator's file. Given that and a node's file, it starts, and has no book.

**Cause.** The console holds no keys, so it reaches a book only through `relay book serve`. It skips the file of an operator that serves none, since a pattern of files may take that in.

**The fix.** The console says at its start which books it lacks, and what they need. The guide says so too.

**Cost.** None.
