# 2480. The API ignores a misspelt query parameter, and answers another question

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestNoPartOfAQueryIsIgnored`, `TestEachRouteTakesTheDocumentsParameters`

**How it showed.** `?wait=True` answered `pending` at once. A statement with `to=` in place of `until=` had every payment.

**Cause.** Each handler picked out the names that it knew.

**The fix.** One table has each route's names, and a test holds it to the API's document. Any other name, a name that comes twice, a query that cannot be read, and a switch that is neither `true` nor `false` are refused as `malformed`.

**Cost.** A caller that adds parameters of its own, as against a cache, must stop.
