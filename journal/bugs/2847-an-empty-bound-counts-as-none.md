# 2847. A statement or export with an empty `until=` runs to the present

- State: fixed
- Class: E
- Takes: a script with a variable that is not set
- Found by: a review
- Tests: `TestNoPartOfAQueryIsIgnored`

**How it showed.** The call was answered as if the parameter had been left out.

**Cause.** An empty parameter and an absent one read alike.

**The fix.** An empty `from` or `until` is refused as `malformed`. An empty `after` or `account` still counts as none, since the Go client of 4ac16274 sends those.

**Cost.** A caller that meant no bound must leave it out.
