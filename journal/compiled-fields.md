# A table for each type, in place of flat messages

**The problem.** Encoding took 464 µs of a payment's 3,135 on the scale model, and hashing 173 more. In the simulator, `wire` was 31% of the cores' time. A `Code` method ran for every value:
each field was boxed, went through a type switch, asked reflection whether it was a structure, and then asked which of three encodings was wanted.

**The decision.** `Code` runs once for each type, on a zero value, and leaves a table of shapes and offsets. Five small loops walk it: three writers and two readers. No byte changed, and no `Code` method but six.

| An escrow of a middle hop | Before, ns | After, ns | Allocations |
|---|---|---|---|
| Written as a message | 1,254–1,611 | 286–522 | 0 → 0 |
| Read from one | 3,193–3,998 | 1,252–2,860 | 10 → 9 |
| Written compactly | 792–918 | 155–287 | 0 → 0 |
| Read from that | 1,881–2,382 | 761–1,903 | 10 → 9 |
| Its ID | 541–550 | 252–291 | 2 → 0 |
| A letter sealed | 1,740–2,215 | 668–1,001 | 10 → 4 |

These are `go test ./protocol -bench Escrow -cpu 1`, three runs each by turns, on a busy machine. What is left of reading is mostly allocation, and the collector in a tiny heap.

## The options

| | For | Against |
|---|---|---|
| A flat layout, read in place | No decoding at all | A second description to publish, and to port to Python. Each core would work on views, so every test that builds a message would change. A view keeps its whole frame alive. |
| Generated code for each type | As fast as a table, or a little more | Some 10,000 lines for 240 types, to be made again with each change |
| **A table for each type** | No change outside the package | `unsafe`, and a `Code` method that decides something is silently wrong |

Only the last was built. The first two are reasoned. Most of the flat layout's gain comes from not sending an escrow 28 times, which small events give by themselves.
A log entry, whose bytes are kept anyway, can be read with `DecodeInPlace`.

## What guards it

- A test parses the tree, and refuses a `Code` method that has anything but calls. Three stored types do need logic, and say so by being `Varying`.
- A field behind a pointer panics when its type is first planned.
- The old and new packages were given the same 245,000 inputs: every message, filled at random, then shuffled, thinned, doubled and damaged. Each accepted and refused the same ones, and wrote the same three encodings of them.

## What it removed

Protobuf's fields may come in any order. The old reader followed the `Code` method, so for a message out of order it began again, and searched for each field. The table is indexed by field number, so there is one pass.

## A mistake

`record, tag := r.buf, r.varint()` read `r.buf` after the call: Go does not order a variable's load against a call beside it. Every message with a list failed.

## Signatures, measured and left

A check costs 30 µs alone, 13 in a batch of 16 by four keys, and 9 in one of 256. Adding two points costs 0.22 µs, and decoding one 4. So tables of multiples for each key, with 75 additions, would give about 20 µs.
That wins only for batches of four or less, and costs over 200 KB for each key in each process. It was not built.
