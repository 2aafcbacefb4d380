# Transport: buffers and TLS throughput

A relay receives blocks of 1 KB to 1 MB at up to 700 MB/s, forwards them and retains them for about
100 ms. It should copy nothing, yet a small retained frame must not hold a large buffer.

## Method

`RelayBenchmark` (in the transport's tests) runs a chain of three JVMs on loopback. The figures are the
middle one's, with 3 s of warm-up and 3 s of measurement, in three rounds. The roofline is a C relay that
only reads and writes. The machine, a 32-core virtual one, was shared and heavily loaded (load average 24
to 410), so the variants of one row ran at the same time. Differences below about 20% are noise.

## Reading

| Option | How it reads |
| --- | --- |
| Slices | Netty's `LengthFieldBasedFrameDecoder`: frames are slices of read buffers of up to 1 MB |
| Copy | Everything is read into one shared 128 KB buffer, and copied into a buffer per frame |
| Hybrid (chosen) | Frames below 32 KB as in Copy. A larger frame is read straight into its own buffer, together with the next frame's length |

CPU seconds of the protocol thread per GB relayed, saturated:

| Frame bytes | Slices | Copy | Hybrid | C relay |
| --- | --- | --- | --- | --- |
| 1,500 | 2.24, 1.57, 1.62 | 2.18, 2.01, 1.94 | 2.20, 1.93, 1.99 | |
| 20,000 | 1.16, 0.88, 0.62 | 1.01, 1.27, 0.91 | 1.29, 1.35, 0.93 | |
| 60,000 | 1.39, 0.70, 1.12 | 1.30, 0.92, 1.20 | 1.22, 0.86, 1.11 | 1.08, 1.69, 1.78 |
| 1,000,000 | 0.73, 1.14, 0.59 | 0.73, 0.84, 0.65 | 0.57, 0.76, 0.41 | 0.56, 0.68, 0.73 |

With 1 MB frames Hybrid relayed 1,018 to 2,327 MB/s and the C relay 1,442 to 1,571 MB/s, so the kernel's
TCP is the limit. With small frames the C relay is no roofline, because it does not batch them: it moved 8 to 12
MB/s at 1,500 bytes, against Hybrid's 220 to 488 MB/s.

We expected Hybrid to win everywhere. It does not: below 32 KB, Slices is up to a third cheaper. We chose
Hybrid for its memory. A frame holds only its own bytes, so a limit on retained bytes bounds real
memory, whereas one retained slice holds up to 1 MB. With 1,500-byte frames the process peaked at 258 to
294 MB against 339 to 490 MB. The cost: one thread relays 700 MB/s only with frames of about 20 KB or more.
Not measured: a fan-out above 1, and other thresholds than 32 KB.

## The allocator

Netty's pooled allocator frees a chunk once it is empty, so we feared that first-in, first-out retention
would page in fresh memory for every byte. It does not: at 700 MB/s, page faults covered 1 to 5% of the
pages moved. The adaptive allocator cost 1.23, 1.33 and 1.04 s/GB against the pooled one's 1.05, 0.84 and
1.04. It used about 130 MB less with 64 KiB frames, which are a bad case for the pool: with room for the
next length they round up to 80 KiB. We kept the pool, with one arena instead of two per core.

## TLS

Saturated, with 60,000-byte frames, each byte decrypted and encrypted once:

| Provider | MB/s | CPU s/GB |
| --- | --- | --- |
| None | 1476, 1105, 813 | 0.66, 0.71, 1.14 |
| BoringSSL (chosen) | 673, 686, 588 | 1.45, 1.32, 1.65 |
| JDK `SSLEngine` | 383, 460, 347 | 2.54, 1.92, 2.78 |

BoringSSL also starts faster and needs less memory (see [connections](transport-connections.md)). TLS
encrypts once per child, so it will cost more at a high fan-out than this chain shows.

## In a real group

The relay chain misled us twice. [The cost of a frame](wake-up-cost.md) has each fix's own gain.

**The pool does page in new memory.** A member releases its blocks in bursts, at checkpoints, which
empties whole chunks. In an overloaded group of 20, creating chunks took 41% of the protocol thread.
`RecyclingAllocator` now keeps released buffers on free lists for 2 to 4 s. A backlog that grows still needs
new memory. We rejected a bump allocator on paper: a snapshot's chunks, interleaved with retained
blocks, would all stay allocated.

**The cipher is not what makes TLS slow.** BoringSSL uses its VAES code, and encryption and decryption
take 12% of a saturated protocol thread. `SslHandler` added a buffer and a copy in each direction, so
`TlsStream` replaces it after the handshake. What remains is the kernel (35%) and BoringSSL's own three
copies (11%). Removing those needs a record layer of our own, which we do not want to maintain. This
kernel has no TLS module, so we could not try kernel TLS.
