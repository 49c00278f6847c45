# 5452. The console leaves the operator's book out, and does not say so

- State: open
- Class: E
- Family: tools
- Takes: an operator's file with no `[admin]` section
- Found by: an independent trial (G45)
- Tests: none

**How it showed.** The guide says that the console has the book if it is given the operator's file. Given that and a node's file, it starts, and has no book.

**Cause.** The console holds no keys, so it reaches a book only through `relay book serve`. It skips the file of an operator that serves none, since a pattern of files may take that in.

**The fix that we would try.** Say at the start, and on the ledger's page, that the book needs `relay book serve`, and correct the guide.
