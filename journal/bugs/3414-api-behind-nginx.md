# 3414. Behind nginx, events are held back, and a paid payment is read as `not_found`

- State: fixed
- Class: B
- Takes: nginx, with its defaults
- Found by: an independent trial
- Tests: `TestEveryKeyAndNameComesThroughAProxy`, `TestAProxyHoldsBackNoEventAndGivesUpOnNoWait`, `TestAnExportOverHTTP10SaysHowLongItIs`

**How it showed.** Behind nginx 1.22, `/v1/events` sent nothing, and a merchant's offer was refunded unseen. Under a path, a payment whose key had a slash was paid, and then read as `not_found`.

**Cause.** nginx fills a buffer before it passes an answer on. With a path in `proxy_pass`, it also decodes the request's path, merges its slashes and resolves its dots. The wallet called an unknown route `not_found`, as it does an unknown payment.

**Of the same kind.** A wait of over 60 s got 504. A ticket of over 8 KiB got 414. An export that was cut short over HTTP/1.0 ended as a whole one does.

**The fix.** Streams ask not to be buffered or compressed. A key can be given in the query, as the Go client does, and a path's bare slashes are taken as part of its key. An unknown route is `no_such_call`.
A long wait sends blank lines, a long ticket goes in a batch, and an export has a length. See [Behind a proxy](../proxies.md).

**What was left** is [3680](3680-a-proxy-shortens-a-paid-key.md).
