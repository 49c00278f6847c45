# 6180. Behind nginx, a key in the path can be denied, or show another payment

- State: open
- Class: B
- Takes: a key such as `/a` or `x/../a` in the path, and a path in `proxy_pass`
- Found by: a review (K18)
- Tests: `TestAKeyInAPathIsNeverTakenForAnother`

**How it showed.** This is what [bug 3680](3680-a-proxy-shortens-a-paid-key.md) left. A payment under `x/../a` is read as `not_found`, and a read of `/a` shows the payment `a`. The Go client and the commands put keys in the query, which is right for every key.

**Cause.** nginx decodes a path and shortens it, so the requests for endless keys reach the wallet as the same bytes.

**The fix that we would try.** Refuse new orders whose keys a path cannot carry, or take keys only in the query. Either breaks callers that the manual allows today.
