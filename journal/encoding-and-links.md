# One encoding, on plain TLS

**Problem.** Everything signed needs a canonical encoding. The starting design also had protobuf on gRPC streams for
transport. That is two encodings of each type, and a layer that converts `[]byte` fields into IDs and checks their lengths.

**Options.** Encode and decode one escrow with three letters (one core, three runs within 1%):

| | Time | Bytes | Allocations | Canonical | Typed IDs and amounts |
|---|---|---|---|---|---|
| protobuf 1.36 | 1.32 µs | 480 | 16 | no | after a conversion, not timed |
| CBOR (fxamacker, defaults) | 3.57 µs | 607 | 10 | can encode so; the decoder does not insist | yes |
| a field list that both reads and writes | 1.17 µs | 465 | 10 | yes, and the decoder insists | yes |

**Wrong guess.** We expected our own encoding to be several times faster than protobuf. It is 11% faster, which is
nothing. Speed is not the reason for it.

**Choice.** The field list (`internal/wire`, 260 lines). We needed it for signing anyway, each type costs one line, there
is no generated code, and "whatever decodes encodes to the same bytes" is a property that a fuzzer can check. The price is
that a field cannot be added compatibly: a change is a new message number or a new version in the TLS handshake.

**Links.** The starting design measured raw TLS and a gRPC stream at the same CPU per message, so we did not race them. We
chose TLS for what the cores need: one rule ("in order, or a `Down` first"), with 12,000 mostly idle links that cost one
goroutine each. The mesh's bookkeeping runs on the core's own goroutine, because our first sketch, with a lock for each
peer, had no simple way to order a `Down` against sends on the next connection.

**No signatures on commands.** The link already proves the key that owns an account, and a ledger's replicas trust each
other. Signing each command would add about 9 signatures and 9 checks to a payment, 0.65 ms at the measured 23 and 51 µs.
What we give up: a ledger cannot prove to a third party that an owner ordered a debit.

## Rival connections, and rates

Either end may dial, and answers may come on either connection. A node that accepts a connection gives up a dial in which it has yet to show its certificate. A second connection dialled with the same key ends the first. A caller also ends one that was dialled to it, if its certificate is another, so each process should make its own. So does a new address for the peer in the directory. A dialler whose peer has fallen silent also looks its host name up again, and ends the link if that now leads to another machine, at which the peer's key is proved in a handshake that the dialler then breaks off. If the name still has the link's address too, the other must answer with another serial number in its certificate, which a process keeps for as long as it runs. A name's addresses are tried 250 ms apart, until one proves that key, and those that have failed are tried again while another hangs. When a link ends, watches on it end too, and whoever wants something asks again.

A node reads no peer faster than 8 MiB a second for each thread that it starts with, or than 64 MiB if that is more. With only one or two threads it reads 16 MiB. All that is after a burst of 8 MiB.
It counts 256 bytes more for each message, 32 for each item of a list,
more for a message that takes much memory, and 4 MiB for a malformed message. The rest waits in the sender's socket. A ledger's replicas are exempt when they send to each other, to their own wallet, or to a connector or a client.
