# Protobuf from the same list of fields

**Problem.** Version 1 had one encoding for everything: fields in order, with no numbers. A message could not gain a field, an unknown message ended the link, no other language could generate code for it,
and nothing pinned it. Two fields of a stored escrow could change places and every test passed. We wanted protobuf for messages, if it cost under 5% of `meridian`.

**Decision.** Each structure still lists its fields once. That list now drives three encodings (canonical for hashes, protobuf for messages, the old compact one for rows and logs), and generates the published schema and the golden vectors.
[docs/formats.md](../docs/formats.md) describes them. The protobuf codec is our own, on `protowire`. It is 1.4 to 2.9 times as slow as the old codec, which comes to at most 3% of a payment's CPU.

| CPU for each payment, in ms | Seed | Before | After | Change |
|---|---|---|---|---|
| `meridian`, 500,000 an hour for 25 s | 7101 | 32.17 | 30.96 | −3.8% |
| | 7102 | 26.48 | 27.66 | +4.4% |
| | 7103 | 30.37 | 28.59 | −5.9% |
| `corridor`, 10 million an hour for 15 s | 7104 | 1.469 | 1.466 | −0.2% |
| `corridor`, 15 million an hour for 15 s | 7105 | 0.996 | 1.025 | +2.9% |
| | 7106 | 0.982 | 1.002 | +2.0% |

These compare the commit `wire: send messages in protobuf, and hash fixed widths` with its parent, by turns, on one machine of 8 cores. Every run passed its marks. At that rate `meridian` spends most of its CPU on waking idle processes, so
its rows show only noise. `corridor` is the test that can see a codec, since it spends a third of what `meridian` does on a payment at its top rate. **We did not measure `meridian`'s top rate.** By the table below, its 44 messages
cost some 70 µs more, of 2.7 ms, which is under 3%. The p99 was higher in all three `corridor` pairs: 137 to 161, 108 to 131, and 93 to 99 ms. Three short pairs cannot tell that from noise.

## The options

| Median of three, on one core | Old codec | **Ours** | Generated by `protoc-gen-go` |
|---|---|---|---|
| A `Request` with a `Prepare`: write; read, in ns | 340; 840 | 871; 1,921 | 671; 1,437 |
| … allocations to read it | 11 | 11 | 23 |
| `Changes` with 8 escrows: write; read | 2,070; 6,166 | 5,936; 15,326 | 3,494; 9,168 |
| … allocations and bytes to read it | 60; 6,842 | 60; 7,834 | 167; 11,434 |
| An empty `Reply`: write; read | 97; 170 | 138; 292 | 192; 280 |
| Bytes in those three | 514; 4,465; 5 | 514; 4,451; 5 | the same as ours |
| A payment's ID | 467 | 407 | |

The generated code was made from our published schema by a throwaway program, and was never committed.

- **Generated code** is faster than ours, by 1.3 to 1.7 times on the large messages. Those figures leave out copying between its structures and ours, which have fixed arrays and named types, and we did not build that. We turned it down for two other reasons. It has
  no bound on what a message may allocate, so it needs a pass of our own in front of it. And the hashes would need a second list of every structure's fields, which could drift from the first.
- **Protobuf for rows and logs too** would leave two encodings instead of three. But members of a committee tell entries apart by their bytes, and budget blocks by them. In protobuf anyone could respell a signed entry, and an observation could take two bytes. So logs keep the encoding that has one spelling.
- **Hand-written codecs for the hot messages** were the plan if protobuf cost over 5%. It does not. The profile is flat, so there is no one thing to mend.

## What protobuf broke

**A message's size no longer bounds its memory.** An empty escrow took some 200 bytes in the old encoding, and takes two in protobuf. The old bound, on the number of items, would have let one frame of 4 MiB ask for about 200 MB.
The decoder now counts the bytes that it allocates too, and the link charges for them.

**Fields may come in any order,** and a list of fields can only ask for them in one. The decoder tries a single pass. If that fails it starts again and searches for each field, charging for each record that it steps over. Sorting the records first would have copied the message at each level.

**Two readers must hash the same.** A signature of 64 zeros and an absent one are the same Go value, but another language would hash them differently. So the first is refused. So is text that is not UTF-8, which other parsers would refuse when we passed it on.

Two fuzzers ran for 40 s each, about 200,000 inputs, and found nothing. One checks the bound on allocation. The other checks that the real library takes whatever we take, and finds the same in it.

## Where we departed from the design

- **A connector's onward slot has time 0,** and not the deadline. Every command and read for such a slot will carry the deadline anyway. With a time, one key could name two slots, and connectors keep their payments by key.
- **An escrow is still its `Prepare` and its state.** `Record`, `Fee` and `Parties` are hashed under tags of their own, so they can come with archives, fees and party data without changing any other hash.
- **Messages do not carry fields that nothing uses.** Those come at the end of their messages.

## Wrong guesses

- We first allowed any message 4 MiB of allocation, as the old bound did for the largest. Then 14 kB could ask for all of it, and the reader of a relayed message charges by bytes alone. We made the allowance proportional to the size.
- That was wrong for links. A hostile member could pad a list of empty items with unknown fields, so that an honest node took it. That node would pass it on without the padding, and its peers would hang up on it. Now links allow the 4 MiB and charge for it, and only readers that cannot charge have the tighter bound.
- We expected the vectors to find nothing at first. They found two tags that each had two uses: `entry`, for a firm's entry and for a notary's, and `echoes`.
- We expected tests not to depend on hashes. The notaries' stories name the member that delivers a verdict, which does. One story of the simulator hung on a race that new hashes tipped. One test of a backlog gave 11,101 observations against its limit of 11,000 under the hashes of one intermediate commit.
