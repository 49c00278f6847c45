# 2322. A return of 0 sends the whole payment back

- State: fixed
- Class: A
- Takes: plain use
- Found by: an independent trial
- Tests: `TestAReturnOfNothingIsRefused`

**How it showed.** This is finding F22, on the unchanged programs of 4ac16274. A return of 0 sends the whole payment back.

**Cause.** An order is decoded into integers, so an amount of 0 could not be told from none, and none means all.

**The fix.** A return that seems to have no amount is read again. If it names `send`, `amount` or `quote` at all, even as `null`, it is refused as `bad_amount`. JavaScript writes a failed sum as `null`.
The Go client had the same mistake before the wire, since it leaves out a zero. It now refuses such an order unless `Whole` is set.

**Cost.** A Go program that returns a whole payment must set `Whole`.
