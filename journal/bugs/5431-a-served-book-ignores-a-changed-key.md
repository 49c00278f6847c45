# 5431. `relay book serve` stops answering after the operator's key is changed

- State: open
- Class: E
- Family: tools
- Takes: a change of the operator's key, or of all the replicas' addresses
- Found by: an independent trial (G43)
- Tests: `TestAServedBookOutlastsAChangeOfItsKey`

**How it showed.** After the guide's change of the key, the server answered every call, freezes too, with `unavailable` after 30 s, until it was restarted. The commands worked with the same file. New addresses for all the replicas did the same, which the test does not show.

**Cause.** It loads the key and the directory once (`bookHandler` in `cli/book.go`), and each new link of its `operator.Line` starts from that copy.

**The fix that we would try.** Load the file again for each new link, and keep the directory's news from one link to the next.
