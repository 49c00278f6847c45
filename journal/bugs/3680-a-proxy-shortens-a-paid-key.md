# 3680. Behind nginx, a paid key that begins with a slash is read as `not_found`

- State: fixed
- Class: B
- Takes: nginx with a path in `proxy_pass`, and a caller that puts such a key in the path, as the earlier Go client does
- Found by: an independent trial
- Tests: `TestAPaidKeyInAPathIsNotDeniedThoughAProxyShortensIt`

**How it showed.** A payment under `/a+b=` was paid, and each read of it got `not_found`. One key in 64 begins so, if they are in base64. The receipt of `f/`, and the payment `i/trace`, were denied too.

**Cause.** nginx decodes a path and merges its slashes, so the wallet was asked about another key, with no sign of that. The fix of [3414](3414-api-behind-nginx.md) saw only slashes that survive.

**The fix.** Before it denies a key that came in the path, the wallet looks under those that a proxy would shorten to it. If one has a payment, the answer is `malformed`, and says to ask with `?key=`. It does not answer with that payment, since the caller may have meant the shorter key.

**Cost.** Such a `not_found` takes four more reads of the ledger, or eight for a trace or a receipt, in one round trip. A UUIDv7, a key in the query and a key that is found take none.

**What no wallet can tell.** The requests for `/a` and for `a` arrive as the same bytes, and endless keys shorten to each one. So a caller that keeps to the path behind such a proxy is still answered about the shorter key if its sender has used both, or if the longer is not among those tried, as `x/../a` and a slash before a UUIDv7 are not.
A payment that is shown names its own `key`. The query is right for every key, and so is a `proxy_pass` with no path.
