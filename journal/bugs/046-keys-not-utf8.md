# 46. The Go client merges different keys that are not UTF-8, so an order is called paid and no money moves

- State: fixed
- Class: B
- Takes: plain use
- Found by: the opening review
- Tests: `TestKeysThatAreNotUTF8AreRefusedOrKeptApart`, `TestTheWalletRefusesABodyThatIsNotText`

**Seen at ccfae1d** (real nodes in one process): "orders for 400 cents, each with a key of its own, were said to be paid, and 300 arrived"; 1 of 1 run, 0.1 s.

**How it showed.** A Go program makes its keys from raw bytes, such as `row-\x81` and `row-\x82`, for two orders that are otherwise alike. The second is answered with the first one's `paid`. Asking after either by its own key gives `not_found`, which invites paying again under another.

**Promise broken.** guides/application.md: "Only a payment's `state` says what became of it." The wallet means to refuse such keys: "key must be 1 to 128 bytes of text".

**Cause.** `Client.do` (`client/client.go`) uses `json.Marshal`, which silently turns each bad byte into U+FFFD. The wallet's decoder does the same. So the `utf8.ValidString` checks in `send/order.go` never fire over HTTP. A key in a URL's path keeps its bytes, and so matches nothing.

**The fix.** `Client.Pay` and `Client.Batch` refuse a key or memo that is not UTF-8, as `malformed`, before anything is sent. For other clients, the wallet refuses
any body with bytes that are not UTF-8, or with an escape that is half a surrogate pair.

**What it costs.** One more pass over each body. A batch with one such order is refused whole.

**The tests.** The first failed as above, and passes. The second sends such keys over plain HTTP.
