"""wal.py SEGMENT: where the bytes of one segment of the log go, for each Decide."""
import collections, struct, sys
def varint(b, at):
    n = shift = 0
    while True:
        n |= (b[at] & 127) << shift; shift += 7; at += 1
        if b[at - 1] < 128: return n, at
def account(data):
    size, count, data, block = collections.Counter(), collections.Counter(), data, 8
    u16 = lambda b, at: b[at] | b[at + 1] << 8
    u32 = lambda b, at: struct.unpack_from("<I", b, at)[0]
    def commands(e):
        at = 16; size["entry heads"] += 16
        while at < len(e):
            tag, start = e[at], at
            if tag < 0x80: size["rare"] += len(e) - at; return
            flags = e[at + 1]; at += 10 + 4 * (flags & 1) + 6 * (flags & 2); sub = 0
            if tag <= 0x81:
                sub = u16(e, at + 6); at += 8 + (22 if flags & 8 else 0)
                ids = 25 if e[at] & 0x40 else 0
                size["ID"] += ids; size["locks"] += e[at + 2]; size["ops"] += sub - ids - e[at + 2]; at += sub
                if tag == 0x81: at += 2 + 13 * u16(e, at)
            elif tag == 0x82: at += (4 if flags & 8 else 0) + (4 if flags & 16 else 0) + (6 if flags & 32 else 0)
            else: at += 4
            if flags & 4: at += 4 + u32(e, at)
            name = ["Prepare", "Decide", "Resolve", "Forget"][tag - 0x80]
            size[name] += at - start - sub; count[name] += 1
    while (block + 1) * 512 <= len(data):
        first, blocks = struct.unpack_from("<II", data, block * 512 + 492)
        if first != block or not blocks or (block + blocks) * 512 > len(data): break
        p = b"".join(data[b * 512:b * 512 + 492] for b in range(block, block + blocks)); block += blocks
        size["trailers"] += 20 * blocks; count["flush"] += 1; at = 4; size["chunk heads"] += 4
        for _ in range(u32(p, 0)):
            end = at + 4 + u32(p, at); at += 4; size["chunk heads"] += 4
            while at < end:
                n = u32(p, at); body = p[at + 8:at + 8 + n]; at += 8 + n
                i = varint(body, 1)[1] if body[0] else 1
                if body[i] == 0 and body[0]:
                    i = varint(body, varint(body, i + 1)[1])[1] + 1; length, i = varint(body, i)
                    size["entry heads"] += 8 + i; count["entry"] += 1
                    if length >= 16: commands(body[i:])
                else: size["hard states" if body[i] == 1 else "other"] += 8 + n
        size["padding"] += len(p) - at
    n = max(count["Decide"], 1)
    return f"{sum(size.values()) / n:.0f}: " + ", ".join(f"{k} {v / n:.1f}" for k, v in size.most_common()) + " | " + ", ".join(f"{k} {v / n:.3f}" for k, v in count.items())
if __name__ == "__main__": print(account(open(sys.argv[1], "rb").read()))
