# 3410. Behind the guide's own HAProxy, a short outage closes an `EventSource` for good

- State: fixed
- Class: B
- Takes: a proxy, and an outage of 3 s
- Found by: an independent trial
- Tests: `TestAnEventSourceOutlivesAnOutageBehindTheGuidesProxies`, `TestAnEventSourceIsGivenAPlaceAndNeverAStatusThatClosesIt`

**How it showed.** The guide said that an `EventSource` misses nothing. A ledger was killed for 3 s, the stream got the balancer's 503, and it never saw another payment.

**Cause.** The standard has an `EventSource` give up at any status but 200. The wallet broke the connection in place of a refusal, but a proxy turns that into a 502, and has a 503 of its own while no node is ready.

**The fix.** A wallet that cannot serve a stream gives its reader its own place back, with a 200, and ends the stream. The guide's settings for HAProxy and nginx close an `EventSource`'s connection where they would send 502, 503 or 504.
No wallet can change what another proxy says while the wallet is down, and the guide says what to do then. See [Behind a proxy](../proxies.md).
