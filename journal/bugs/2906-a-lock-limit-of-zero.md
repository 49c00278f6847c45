# 2906. An order with a `max_lock_ms` of 0 may lock money for two minutes after its deadline

- State: fixed
- Class: E
- Takes: plain use
- Found by: an independent trial
- Tests: `TestALockLimitOfZeroIsNotTakenForTheDefault`, `TestALockLimitThatIsWrittenAsZeroIsKeptApartFromNone`

**How it showed.** The API's least is 1, which is refused as `lock_too_long`. With 0 the order was taken, and its escrow expired 12 s after the deadline. `relay pay --max-lock 0s` does the same, though it refuses `500us` as too little.

**Cause.** Zero is read as absent.

**The fix.** A zero that is written out is refused as `malformed`: in an order, a quote, a batch and the commands.

**Cost.** A body that may name the limit is decoded twice.
