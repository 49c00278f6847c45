# 2576. `too_expensive` can rest on prices that are minutes old

- State: open
- Class: B
- Takes: plain use in a large network
- Found by: a review
- Tests: `TestTooExpensiveDoesNotRestOnOldHearsay`

**How it shows.** This is the other half of item K17. An order is refused though a route now costs no more than its `max_cost`.

**Cause.** A sleeping connector's price is hearsay, which may be late, or replayed by a hostile wallet. A refusal wakes nobody.

**A way to fix it,** not tried, is to wake the cheapest route before refusing.
