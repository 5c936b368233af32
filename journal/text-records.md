# Text in records

**Problem.** The stored format packs base64 values and hexadecimal keys, and every workload used only those. The figures for space and
capacity could thus have been far too good for real file names.

`text-metadata.toml` is `zone-loss.toml` with keys of words and a sequence number, and with three text values of the same total length.
Its vocabulary has 249 model-written words. We loaded 120,000 objects of each workload, overwrote one further key until the engine
flushed them into one table, and divided the table's size.

| Workload | Bytes per record |
|---|--:|
| `zone-loss.toml` | 202 |
| `text-metadata.toml` | 237 |

Of the 35 bytes, 16 are what base64 packing saves, and most of the rest are the longer keys.

| Option | Estimated saving | Verdict |
|---|--:|---|
| A static Huffman code for values, at about 5.5 bits per character | 20 bytes | Not built: a second stored encoding for 8%, and nothing for other scripts |
| A trained dictionary per table | Up to 60 bytes here | Not built. So small a vocabulary would overstate it, and every uncached lookup would decompress |
