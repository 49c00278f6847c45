# 2872. An upgrade from c3be9a5a forgets that an account has changed hands

- State: fixed
- Class: B
- Takes: an account that was reopened under c3be9a5a, and an upgrade
- Found by: an independent trial
- Tests: `TestAHoldersRowWithOnlyACursorIsRead`

**How it shows.** After the upgrade, the present holder's token reads an earlier holder's payment. Its like order under the same key is told `paid`, though nothing is paid.
With no upgrade, or with one from the release 4ac16274, it is told `key_reused`.

**Cause.** The fix of [bug 2767](2767-a-lost-holders-key.md) made the holder's row longer, and takes one of 8 or 16 bytes for none.

**The fix.** Those lengths are read too. Their marks are made of the cursor, so that serves as the holder's number.

**Cost.** None.
