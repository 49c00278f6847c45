# 46. The Go client merges different keys that are not UTF-8, so an order is called paid and no money moves

- State: open
- Class: B
- Takes: plain use
- Found by: the opening review
- Tests: `TestKeysThatAreNotUTF8AreRefusedOrKeptApart`

**Seen at ccfae1d** (real nodes in one process): "orders for 400 cents, each with a key of its own, were said to be paid, and 300 arrived"; 1 of 1 run, 0.1 s.

**How it shows.** A Go program makes its keys from raw bytes, such as `row-\x81` and `row-\x82`, for two orders that are otherwise alike. The second is answered with the first one's `paid`. Asking after either by its own key gives `not_found`, which invites paying again under another.

**Promise broken.** guides/application.md: "Only a payment's `state` says what became of it." The wallet means to refuse such keys: "key must be 1 to 128 bytes of text".

**Cause.** `Client.do` (`client/client.go`) uses `json.Marshal`, which silently turns each bad byte into U+FFFD. The wallet's decoder does the same. So the `utf8.ValidString` checks in `send/order.go` never fire over HTTP. A key in a URL's path keeps its bytes, and so matches nothing.

**A way to fix it.** Refuse a key or memo that is not UTF-8 in `Client.Pay` and `Client.Batch`. For other clients, have `request.decode` refuse a body with bad bytes or lone surrogates. Not tried.
