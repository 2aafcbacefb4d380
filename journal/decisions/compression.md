# Block compression

## Problem

300,000 FIX messages/s are 118 MB/s into every member. On 40 two-core machines a bare TCP relay
carried 127 MB/s, and did nothing else. The main job cannot fit there uncompressed.

## Where

| Option | For | Against |
| --- | --- | --- |
| Each run, at its sender | Also shrinks the hop to the writer | Most of 400 senders have runs of a few KB, which compress badly. Not built |
| Each block, at its writer (chosen) | Large inputs; compressed once for 400 readers | A hot sender's upload stays uncompressed |

Run headers stay plain, so the protocol thread orders and relays a block without decompressing it.
Blocks are retained compressed. `BlockReader` decompresses on the delivery thread, just before the
callbacks. A hot sender's runs alternate between lanes, so the reader keeps up to 16 blocks open.

A writer whose block shrinks by less than 15% skips 1, 3, ... 127 blocks before it tries again.

## Which

One core of the loaded 32-core machine, thread CPU time, best of five passes over 8 MB of the
scenario's FIX traffic from 50 senders:

| Algorithm | Ratio at 16 KB | Ratio at 128 KB | Compress, MB/s | Decompress, MB/s |
| --- | --- | --- | --- | --- |
| LZ4 | 1.81 | 1.91 | 502 | 3,104 |
| LZ4 HC 2 | 1.89 | 2.11 | 199 | 3,301 |
| LZ4 HC 3 | 2.00 | 2.31 | 85 | 3,213 |
| Zstandard -3 | 1.92 | 2.11 | 578 | 1,467 |
| Zstandard -1 | 2.12 | 2.30 | 473 | 1,325 |
| Zstandard 1 | 2.88 | 3.04 | 394 | 1,059 |
| Zstandard 3 | 2.96 | 2.95 | 259 | 967 |
| Zstandard 1, matches of 7 or more | 2.82 | 3.01 | 378 | 1,028 |

Speeds are at 128 KB. FIX is mostly digits, so the gain is in entropy coding, which LZ4 and the
negative levels lack. Longer matches did not speed up decompression, as we had hoped.

Decompression is 84% of the delivery thread's time, so on paper LZ4 looked equal: it saves about as
much CPU as its extra bytes cost. One run of each on 40 two-core machines, 300,000 messages/s:

| | Delivery thread, cores | Idle, median machine | Worst member's p99 |
| --- | --- | --- | --- |
| Zstandard 1 | 0.27 | 36% | 2,886 ms |
| LZ4 | 0.15 | 29% | 12,281 ms |

Both runs were overloaded on their slowest machines ([separate machines](separate-machines.md)), but
LZ4 left less idle time even on the median one. Zstandard is the default. LZ4 stays as a setting, for
networks on which a byte is cheap.

## What went wrong

The first version used zstd-jni's one-shot functions, to avoid owning native contexts. A profile
showed `ZSTD_createDCtx` taking almost as long as decoding the sequences. Zstandard detects CPU
features there, and CPUID traps in a virtual machine. Contexts are now pooled.
