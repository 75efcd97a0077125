package mpegts

import "bytes"

// syncPacketCount is the number of consecutive packet headers that establish synchronization.
// Random bytes imitate them once in 100 MB.
const syncPacketCount = 3

// packetStrides are the distances between packets: plain, M2TS, and with Reed-Solomon parity.
var packetStrides = [...]int{PacketBytes, 192, 204}

// SpanKind classifies the bytes of a Framer's input.
type SpanKind int

const (
	// SpanPacket is one packet.
	SpanPacket SpanKind = iota
	// SpanPadding is the bytes that a stride above PacketBytes leaves between packets.
	SpanPadding
	// SpanForeign is a truncated packet, or bytes that are not MPEG-TS.
	SpanForeign
)

// Framer finds the packets in a byte stream, and resynchronizes after damage. The zero value is ready for use.
type Framer struct {
	pending []byte
	// stride is 0 without synchronization.
	stride       int
	paddingBytes int
	// hasSpan records the kinds that have occurred.
	hasSpan [SpanForeign + 1]bool
}

// GetPending returns the input that no span has covered yet.
func (f *Framer) GetPending() []byte { return f.pending }

// DiscardPending prepares for input that does not continue the previous one.
func (f *Framer) DiscardPending() { *f = Framer{hasSpan: f.hasSpan} }

// Scan passes consecutive spans of the input to visit, which must not retain them.
func (f *Framer) Scan(data []byte, visit func(span []byte, kind SpanKind)) {
	f.scanInput(data, false, visit)
}

// Flush is Scan for the pending input when no more follows. It accepts fewer than syncPacketCount
// packets, unless the input has had only foreign bytes. An incomplete packet stays pending.
func (f *Framer) Flush(visit func(span []byte, kind SpanKind)) {
	f.scanInput(nil, f.hasSpan[SpanPacket] || !f.hasSpan[SpanForeign], visit)
}

func (f *Framer) scanInput(data []byte, isFinal bool, visit func([]byte, SpanKind)) {
	if len(f.pending) > 0 {
		f.pending = append(f.pending, data...)
		data = f.pending
	}
	for len(data) > 0 {
		size, kind := f.measureSpan(data, isFinal)
		if size == 0 {
			break
		}
		visit(data[:size], kind)
		data, f.hasSpan[kind] = data[size:], true
	}
	const maxReusedBytes = 1 << 20
	if cap(f.pending) > maxReusedBytes {
		f.pending = nil
	}
	f.pending = append(f.pending[:0], data...)
}

// measureSpan returns the size of the span that starts data, or 0 if that depends on further input.
func (f *Framer) measureSpan(data []byte, isFinal bool) (size int, kind SpanKind) {
	if f.paddingBytes > 0 {
		size = min(f.paddingBytes, len(data))
		f.paddingBytes -= size
		return size, SpanPadding
	}
	if f.stride == 0 || data[0] != SyncByte {
		size, f.stride = findSync(data, len(data), isFinal)
		if size > 0 || f.stride == 0 {
			return size, SpanForeign
		}
	}
	if len(data) < PacketBytes {
		return 0, SpanForeign
	}
	if len(data) > f.stride && data[f.stride] != SyncByte {
		// The packet is truncated if the next one starts inside it.
		switch index, stride := findSync(data[1:], PacketBytes-1, isFinal); {
		case stride != 0:
			f.stride = stride
			return 1 + index, SpanForeign
		case index < PacketBytes-1 && !isFinal:
			return 0, SpanForeign
		}
	}
	f.paddingBytes = f.stride - PacketBytes
	return PacketBytes, SpanPacket
}

// findSync returns the first index below limit at which packets may start, or else limit. stride is
// 0 unless data suffices to confirm that they do.
func findSync(data []byte, limit int, isFinal bool) (index, stride int) {
	for ; ; index++ {
		distance := bytes.IndexByte(data[index:limit], SyncByte)
		if distance < 0 {
			return limit, 0
		}
		index += distance
		for _, stride := range packetStrides {
			switch isPossible, isConfirmed := matchHeaders(data[index:], stride); {
			case isConfirmed || (isPossible && isFinal && len(data)-index >= PacketBytes):
				return index, stride
			case isPossible:
				return index, 0
			}
		}
	}
}

func matchHeaders(data []byte, stride int) (isPossible, isConfirmed bool) {
	for range syncPacketCount {
		if len(data) < packetHeaderBytes {
			return true, false
		}
		if hasError, hasContent := data[1]&0x80 != 0, data[3]&0x30 != 0; data[0] != SyncByte || hasError || !hasContent {
			return false, false
		}
		data = skipBytes(data, stride)
	}
	return true, true
}
