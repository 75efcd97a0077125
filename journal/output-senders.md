# Sending SRT and RTMP

## Problem

Readers use the ingest listeners, whose SRT and RTMP are Baton's own (media-ingest.md). `baton forward` needs clients for both.

## SRT readers

gosrt's connection cannot run on another listener's socket, so the sender is new, on gosrt's packet codec. It drops no packet. Instead it takes
no further frame while its oldest unacknowledged packet is older than the latency plus a retransmission timeout. The reader then falls
behind in the feed, and skips whole frames. SRT's usual late-packet drop would damage every frame on a link below the bitrate.
That rule was not enough, and [a congestion window](srt-congestion.md) has replaced it.

Keepalives were first sent only after 1 s without any packet. Retransmissions then suppressed them, and libsrt closed the connection in a test
that lost only data packets for 6 s. They are now sent every second.

## Targets

| Client | Result |
|---|---|
| gortmplib's `Client` | Failed against `ffmpeg -listen 1` with `invalid command payload`: that server sends `onFCPublish` without a transaction ID. |
| A dialog on the package's own chunk reader | Chosen. It ignores what it cannot decode. It lacks Adobe's user and password authentication. |
| gosrt's `Dial` | Chosen for SRT in 0.4. It drops late packets, so a target on a link below the bitrate saw damage. [The sender of readers replaced it](srt-congestion.md). |

A pause of the stream outlasts the idle timeout of many servers. Filler frames would need an encoder, and a server that counts only media
ignores pings. The forwarder lets the connection close, and dials when the next keyframe is there. Dialing at once would
have spent the server's timeout again, and started an empty broadcast each time.

A closed RTMP connection wraps `io.EOF`, which the forwarder first took for the end of the broadcast. The test of the 15 s gap found that.
