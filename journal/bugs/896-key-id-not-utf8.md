# 896. Withdrawing a key whose ID is not UTF-8 is confirmed, and leaves the key

- State: fixed
- Class: B
- Takes: plain use
- Found by: a tester of the clients
- Tests: `TestAKeyIsKeptShortAndItsIDIsText`

**How it showed.** A key was published as `%FF`. Withdrawing `%FF` answered 200, and `jwks.json` still had the key. The last release did the same.

**Cause.** The store keeps keys as JSON, which turns each such byte into U+FFFD. The withdrawal looked for the ID as it was given.

**The fix.** Publishing under such an ID is refused as `malformed`. A withdrawal changes the ID as JSON did, so it finds a key that an earlier release took.

**What it costs.** An ID that was taken before is now refused.

**The test** fails without the fix. On real processes, a key that the last release had published as `%FF` was withdrawn, and stayed so after an old disk and an empty one.

**Since then.** The mechanism of this fix has been replaced, and its test went with it. The list above has [what covers the bug now](../replaced-tests.md).
