# 2334. The name check confirms another person ("Lin An" for Li Nan), and the order is paid

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestNamesAreComparedAsPeopleWriteThem`

**How it showed.** This is finding F34. "Lin An" was a `match` for Li Nan, and the order was paid. "OBrien, Mary" was `no_match` for Mary O'Brien.

**Cause.** To allow for apostrophes, and for scripts without spaces, all of a name's letters were run together in the order given.

**The fix.** Words are compared whole. Some may be written as one only if punctuation alone parts them, or their script needs no spaces, and only to meet a word that the other name has unbroken. Letters that are split elsewhere are a `close_match`, which pays nothing.

**Cost.** "Delacruz" for "De La Cruz" is now a `close_match` too.
