"""Both encodings of every structure, driven by protocol/relay.proto. Values have the shapes of the wallet's JSON."""

import functools
import pathlib
import re

TEXT = (pathlib.Path(__file__).parent / "../../protocol/relay.proto").read_text()
ZERO = "00" * 32
raw = bytes.fromhex

# By enum, the names of its values. By message, its fields: (number, name, type, "", "optional" or "repeated").
ENUMS = {name: [value.rsplit("_", 1)[1].lower() for value in re.findall(r"(\w+) = \d+", body)] for name, body in re.findall(r"^enum (\w+) \{(.*?)\}", TEXT, re.S | re.M)}
FIELDS = {name: [(int(number), field, note or type, label) for label, type, field, number, note in
                 re.findall(r"(?:(optional|repeated) )?(\w+) (\w+) = (\d+).*?;(?: *// (Hash|Sig))?", body)]
          for name, body in re.findall(r"^message (\w+) \{(.*?)\}", TEXT, re.S | re.M)}
EMPTY = dict(uint64=0, bool=False, string="", bytes=b"", Hash=ZERO, Sig="", Key="") | {name: values[0] for name, values in ENUMS.items()}


def whole(type, value):
    """A key is written as its hex alone, and an address as one text."""
    if type == "Key":
        return dict(kind="ed25519", value=raw(value)) if value else {}
    return dict(zip(("ledger", "account"), value.split(":", 1))) if type == "Address" else value


def sized(data):
    return len(data).to_bytes(4, "big") + data


def canonical(type, value, label="", signature=True):
    """The bytes that are hashed. Without `signature`, those that a structure's own signature covers."""
    if label == "repeated":
        return len(value or []).to_bytes(4, "big") + b"".join(canonical(type, item) for item in value or [])
    if label == "optional":
        return b"\1" + canonical(type, value) if value else b"\0"
    value = value or EMPTY.get(type, {})
    if type in FIELDS:
        value = whole(type, value)
        return b"".join(canonical(t, value.get(name), label) for _, name, t, label in FIELDS[type] if signature or name != "signature")
    if type in ENUMS:
        return bytes([ENUMS[type].index(value)])
    match type:
        case "Hash": return raw(value)
        case "uint64": return value.to_bytes(8, "big")
        case "bool": return bytes([value])
    return sized(raw(value) if type == "Sig" else value.encode() if type == "string" else value)


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def encode(type, value):
    value, parts = whole(type, value), []
    for number, name, t, label in (field for field in FIELDS[type] if field[1] in value):
        for item in value[name] if label == "repeated" else [value[name]]:
            if item is None or not label and item == EMPTY.get(t):
                continue
            if t in ENUMS or t in ("uint64", "bool"):
                parts += [varint(number << 3), varint(ENUMS[t].index(item) if t in ENUMS else int(item))]
            else:
                data = encode(t, item) if t in FIELDS else item.encode() if t == "string" else item if t == "bytes" else raw(item)
                parts += [varint(number << 3 | 2), varint(len(data)), data]
    return b"".join(parts)


@functools.cache
def reader(type):
    """Returns the function that turns a field's number or bytes into its value."""
    if type in ENUMS:
        return ENUMS[type].__getitem__
    if type not in FIELDS:
        return dict(uint64=int, bool=bool, string=bytes.decode, bytes=bytes, Hash=lambda data: data.hex() or ZERO, Sig=bytes.hex)[type]
    fields = {number: (name, t, label == "repeated") for number, name, t, label in FIELDS[type]}
    empty = {} if type == "Envelope" else {name: () if label == "repeated" else None if label else EMPTY.get(t) for _, name, t, label in FIELDS[type]}

    def number(data, at):
        n = shift = 0
        while data[at] > 127:
            n, shift, at = n | (data[at] & 127) << shift, shift + 7, at + 1
        return n | data[at] << shift, at + 1

    def read(data):
        value, at = empty.copy(), 0
        while at < len(data):
            tag, at = (data[at], at + 1) if data[at] < 128 else number(data, at)
            item, at = (data[at], at + 1) if data[at] < 128 else number(data, at)
            if tag & 7:
                item, at = data[at:at + item], at + item
            name, t, repeated = fields[tag >> 3]  # A field that the schema lacks is a fault of the schema.
            if repeated:
                value[name] = value[name] or []
                value[name].append(reader(t)(item))
            else:
                value[name] = reader(t)(item)
        return value["value"].hex() if type == "Key" else value
    return functools.lru_cache(1 << 16)(read) if type in ("Key", "Seal") else read  # Many escrows share one.
