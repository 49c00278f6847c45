# 2824. A read of a key that is in doubt is told that a party is down

- State: fixed
- Class: B
- Takes: a restore, with a waiver or a blocked break
- Found by: an independent trial
- Tests: `TestAnOrderWhoseKeyIsInDoubtIsToldWhy`

**How it showed.** It is what was left of bug 2512. A `GET`, and `relay pay --key`, said that a party "is down, cut off or overloaded", with every node up.

**Cause and fix.** Only the answer to an order had been reworded. Every read of a key now has the same words.
