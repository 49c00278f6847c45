# 3072. A connector sends its listing to every watching wallet at each reload, though nothing has changed

- State: fixed
- Class: E
- Takes: a reload, or a new directory
- Found by: an independent trial
- Tests: `TestAReloadThatChangesNothingSendsNoListing`

**How it showed.** A hundred reloads that changed nothing sent one wallet 31,700 bytes, in 2 runs of 2, against none at 14199181. [The protocol](../../docs/protocol.md) has a listing sent at each change. A new directory makes every connector reload at once.

**Cause.** `Adopt`, in `prices/desk.go`, compares the old and new limits by their pointers. Since the fix of [2903](2903-a-quote-ignores-max-hold.md), `issue` makes new ones each time.

**The fix.** `issue` keeps the old limits if nothing in them has changed, as it did before.
