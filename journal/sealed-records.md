# Sealed records between nodes

## Problem

Between an owner's payload and a replica's, crypto/tls and the framing around it copied each byte up to six times in user space:
into the encoded message, the plaintext batch, the TLS record and the socket batch, and then into the TLS input and the frame's body.
With 67 streams of 6 Mbps per node on packets, those copies were 1.0 of 10 CPU seconds per acked GB (s/GB).

## Options

[payload-buffers.md](payload-buffers.md#method) has the method.

| Option | Result |
|---|---|
| Keep crypto/tls, and pass it each payload directly | This remains for peers of release 3 and hosts without AES instructions. It is the baseline of the next row. |
| **Sealed records of 16 KiB below the frames** | **−8.7, −8.7, −6.9%** against the first row; −7.3% in an earlier run. Peer copies fell from 1.0 s/GB to 0.05. |
| One sealed head and one sealed tail per frame | An earlier prototype saved 8 to 10% against the code before the first row. It needs a whole frame of up to 8 MiB in the read buffer before it can authenticate it, and a second frame reader. |
| AES-GCM in VAES assembly | A prototype saved 4% more. The project owns no assembly. |
| One encryption for both replicas | At most 0.3 s/GB, and it needs a key that no single handshake exports. Not built. |

The gain holds on packets, so sealed records are the default.

## Design

The format is beside the codec, in `internal/node/transport/sealed.go`. It is a byte stream, so frames are read and written by the same code over either layer.

- **Records have the size of TLS's.** The limit of RFC 8446 on records per key then applies unchanged, a lost packet delays no more bytes than before, and the
  striper's estimate of what a receiver can read still holds.
- **A large body has records of its own,** and small frames share one. A record that fits the reader's destination is decrypted into it, and any other in place.
- **The hellos stay in TLS.** A TLS 1.3 client learns that its certificate was refused only from an alert after its handshake, which an operator needs in the log.
  crypto/tls reads ahead, so the socket hands it one record at a time.
- **ALPN selects it,** for each connection. A hello cannot, because frames follow it without waiting for the other one. Nothing is stored, so it needs no minimum release.
- **Only with TLS_AES_128_GCM_SHA256.** Go chooses ChaCha20 where a side lacks AES instructions, and its AES in software is slow and not constant-time.

## What it gives up

- All keys of a connection derive from one exporter secret, which stays in memory while it is open. crypto/tls never starts a key update either.
- An end of the connection between two records is not authenticated. The transport never sent or required `close_notify`.

## Wrong guess

Batches of 160 KiB in place of 512, so that the kernel would copy from the L2 cache, cost 2.8% more in one run: there were 9% more reads and writes.
