# 3427. Open Payments lacks what clients of its newer versions expect

- State: fixed
- Class: E
- Takes: a client for Open Payments 1.4.1 or later
- Found by: an independent trial
- Tests: `TestWhatNewerClientsOfOpenPaymentsExpect`

**How it showed.** Since 1.4.1, the public view of an incoming payment has `id`, `completed`, `createdAt` and `methods`, and ours has none of them. An unknown GET under `/op/` gets 405, and not 404. A request for a grant with a logo of 9 KB in `client.display` gets 400.

**Cause.** The wallet speaks 1.3, and the newest version is 1.5.1. The route for `OPTIONS` matches every path. A body may have 8 KiB, since parts of it are kept.

**The fix.** The public view has those four fields, and a preflight is answered before the routes are tried. A request for a grant may have 64 KiB, of which all but `client.display` must still fit in 8 KiB. Nothing else of the versions after 1.3 has been checked.
