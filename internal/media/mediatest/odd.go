package mediatest

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

// The units of x264 for 160x96 at 25 frames per second. The slices have arbitrary data.
var (
	oddSPS                    = []byte("\x67\x64\x00\x0b\xac\xd9\x42\x8d\xb0\x11\x00\x00\x03\x00\x01\x00\x00\x03\x00\x32\x0f\x14\x29\x96")
	oddPPS                    = []byte("\x68\xeb\xe3\xcb\x22\xc0")
	keyframeSlice, interSlice = []byte("\x65\x88\x84"), []byte("\x41\x9a\x24")
	fillerUnit                = []byte("\x0c\x80")
)

const oddFrameTicks = mpegts.ClockRate / 25

// OddStream is input that is odd in size, count or time, between some seconds of ordinary video and audio.
type OddStream struct {
	Chunks []protocol.Chunk
	// MaxWorkRatio bounds the bytes that an output may allocate for each byte of Chunks.
	MaxWorkRatio int
}

// OddShapes has the generators of the odd part. Each returns the MaxWorkRatio of its input.
var OddShapes = map[string]func(*oddWriter) int{
	"large parameter sets": func(w *oddWriter) int { return w.repeatSets(255, 4000) },
	"many parameter sets":  func(w *oddWriter) int { return w.repeatSets(255, 1+w.random.IntN(100)) },
	"changing parameter sets": func(w *oddWriter) int {
		w.writeSets(255, w.random.IntN(100))
		for index := range w.drawCount(2000) {
			w.writePicture(encodePPS(1, index%2), interSlice)
		}
		return 200
	},
	"changing sets of keyframes": func(w *oddWriter) int {
		w.writeSets(255, w.random.IntN(100))
		for index := range w.drawCount(2000) {
			w.writePicture(encodePPS(1, index%2), keyframeSlice)
		}
		return 200
	},
	"video without slices": func(w *oddWriter) int {
		for range w.drawCount(4000) {
			w.writePicture(slices.Repeat([][]byte{fillerUnit}, 30)...)
		}
		return 100
	},
	"tiny units": func(w *oddWriter) int {
		w.writePicture(append([][]byte{interSlice}, slices.Repeat([][]byte{fillerUnit}, w.drawCount(100_000))...)...)
		return 100
	},
	"large frames": func(w *oddWriter) int {
		for range 2 {
			w.writePicture(oddSPS, oddPPS, slices.Concat(keyframeSlice, bytes.Repeat([]byte{0x55}, w.drawCount(6<<20))))
		}
		return 25
	},
	"tiny audio frames": func(w *oddWriter) int {
		w.setAudio(mpegts.Entry{Track: mpegts.Track{PID: audioPID, Codec: mpegts.Opus}, StreamType: 0x06, Descriptors: "\x05\x04Opus\x7f\x02\x80\x02"})
		for _, frameCount := range []int{w.drawCount(16_000), w.drawCount(250_000)} {
			w.writeAudio(bytes.Repeat([]byte{0x7f, 0xe0, 1, 0xf8}, frameCount))
		}
		return 100
	},
	"audio frames in junk": func(w *oddWriter) int {
		for range w.drawCount(40) {
			w.writePicture(interSlice)
			w.writeAudio(append(make([]byte, 60_000), encodeADTS(3)...))
		}
		return 25
	},
	"changing audio formats": func(w *oddWriter) int {
		w.writeAudio(bytes.Repeat(append(encodeADTS(3), encodeADTS(4)...), w.drawCount(8000)))
		return 200
	},
	"audio gaps": func(w *oddWriter) int {
		videoTicks := w.ticks
		for range w.drawCount(3000) {
			w.ticks += 9 * mpegts.ClockRate
			w.writeAudio(encodeADTS(3))
		}
		w.ticks = videoTicks
		return 100
	},
	"tiny pictures": func(w *oddWriter) int {
		w.writePicture(slices.Repeat([][]byte{interSlice}, w.drawCount(100_000))...)
		return 1000 // A picture has 6 bytes.
	},
	"pictures without audio": func(w *oddWriter) int {
		for range w.drawCount(1000) {
			w.ticks += 9 * mpegts.ClockRate
			w.writePicture(interSlice)
		}
		return 1000 // A picture may need 10 s of silence.
	},
	"random times": func(w *oddWriter) int {
		for range w.drawCount(500) {
			w.ticks += w.random.Int64N(1<<w.random.IntN(34)) - w.random.Int64N(1<<w.random.IntN(34))
			w.writePicture(interSlice)
			w.writeAudio(encodeADTS(3))
			w.endChunk(protocol.ChunkFlags(w.random.IntN(8) * w.random.IntN(2)))
		}
		return 500 // A picture may need 10 s of silence.
	},
	"constant time": func(w *oddWriter) int {
		for index := range w.drawCount(5000) {
			w.ticks += int64(index%2*2-1) - oddFrameTicks
			w.writePicture(interSlice)
		}
		return 100
	},
	"flags without frames": func(w *oddWriter) int {
		for range w.drawCount(30_000) {
			w.endChunk(protocol.FlagKeyframe)
			w.data = append([]byte{mpegts.SyncByte, 0x1f, 0xff, 0x10}, make([]byte, mpegts.PacketBytes-4)...)
		}
		return 100
	},
}

// GenerateOddStream returns the stream of OddShapes[shape], whose sizes depend on seed.
func GenerateOddStream(shape string, seed uint64) OddStream {
	w := newOddWriter(seed)
	w.writeSeconds(3)
	ratio := OddShapes[shape](w)
	w.setAudio(ordinaryAudio)
	w.writeSeconds(2)
	w.endChunk(0)
	return OddStream{w.chunks, ratio}
}

type oddWriter struct {
	random  *rand.Rand
	muxer   mpegts.Muxer
	entries []mpegts.Entry
	ticks   int64
	chunks  []protocol.Chunk
	// data, flags and chunkTicks belong to the next chunk, which starts at offset.
	data       []byte
	flags      protocol.ChunkFlags
	chunkTicks int64
	offset     protocol.Offset
}

var ordinaryAudio = mpegts.Entry{Track: mpegts.Track{PID: audioPID, Codec: mpegts.AAC}, StreamType: 0x0f}

func newOddWriter(seed uint64) *oddWriter {
	w := &oddWriter{random: rand.New(rand.NewPCG(seed, 0)), ticks: 10 * mpegts.ClockRate}
	w.setAudio(ordinaryAudio)
	return w
}

// drawCount returns at least half of maxCount.
func (w *oddWriter) drawCount(maxCount int) int { return maxCount - w.random.IntN(maxCount/2) }

func (w *oddWriter) setAudio(audio mpegts.Entry) {
	w.entries = []mpegts.Entry{{Track: mpegts.Track{PID: videoPID, Codec: mpegts.H264}, StreamType: 0x1b}, audio}
}

// endChunk gives nextFlags to the next chunk.
func (w *oddWriter) endChunk(nextFlags protocol.ChunkFlags) {
	for payload := range slices.Chunk(w.data, protocol.MaxPayloadBytes) {
		chunk := protocol.NewChunk(w.offset, payload)
		chunk.Flags, chunk.Timestamp = w.flags, max(mpegts.ConvertTicks(w.chunkTicks), time.Second)
		w.chunks, w.offset, w.flags = append(w.chunks, chunk), chunk.End(), 0
	}
	w.data, w.flags, w.chunkTicks = nil, nextFlags, w.ticks
}

func (w *oddWriter) writePicture(units ...[]byte) {
	data := bytes.Join(append([][]byte{nil, {0x09, 0xf0}}, units...), mpegts.StartCode)
	w.data = w.muxer.AppendPayload(w.data, mpegts.Payload{Entries: w.entries, DecodeTicks: w.ticks, PresentationTicks: w.ticks, IsKeyframe: bytes.Equal(units[0], oddSPS), Data: data})
	w.ticks += oddFrameTicks
}

func (w *oddWriter) writeAudio(data []byte) {
	w.data = w.muxer.AppendPayload(w.data, mpegts.Payload{Entries: w.entries, TrackIndex: 1, DecodeTicks: w.ticks, PresentationTicks: w.ticks, Data: data})
}

func (w *oddWriter) writeSeconds(count int) {
	for index := range 25 * count {
		if index%25 == 0 {
			w.endChunk(protocol.FlagKeyframe)
			w.writePicture(oddSPS, oddPPS, keyframeSlice)
		} else {
			w.endChunk(0)
			w.writePicture(interSlice)
		}
		w.writeAudio(append(encodeADTS(3), encodeADTS(3)...))
	}
}

// writeSets writes a keyframe with setCount further PPSs.
func (w *oddWriter) writeSets(setCount, paddingBytes int) {
	units := [][]byte{oddSPS, oddPPS}
	for index := range setCount {
		units = append(units, encodePPS(index+1, paddingBytes))
	}
	w.writePicture(append(units, keyframeSlice)...)
}

func (w *oddWriter) repeatSets(setCount, paddingBytes int) (maxWorkRatio int) {
	w.writeSets(setCount, paddingBytes)
	for range w.drawCount(2000) {
		w.writePicture(keyframeSlice)
	}
	return 100
}

// encodePPS returns a PPS of which only the ID is valid.
func encodePPS(id, paddingBytes int) []byte {
	unusedBits := 24 - (2*bits.Len(uint(id+1)) - 1)
	return append(binary.BigEndian.AppendUint32(nil, 0x68<<24|uint32(id+2)<<unusedBits-1), bytes.Repeat([]byte{0x55}, paddingBytes)...)
}

// encodeADTS returns a silent stereo frame of AAC-LC. A rateIndex of 3 is 48 kHz.
func encodeADTS(rateIndex byte) []byte {
	return []byte{0xff, 0xf1, 0x40 | rateIndex<<2, 0x80, 0x01, 0xbf, 0xfc, 0x21, 0x10, 0x04, 0x60, 0x8c, 0x1c}
}

// ListOddFrames returns the frames of a stream of OddShapes[shape], up to the first limit that it exceeds.
func ListOddFrames(shape string) (frames []*demux.Frame) {
	var demuxer demux.Demuxer
	for _, chunk := range GenerateOddStream(shape, 1).Chunks {
		_ = demuxer.AddChunk(chunk, func(frame demux.Frame) error { // No frame follows an error.
			frames = append(frames, &frame)
			return nil
		})
	}
	return frames
}

// ListOddPrefixes returns the start of each shape after one keyframe, as seeds of a fuzz test.
func ListOddPrefixes() (prefixes [][]byte) {
	const maxBytes = 24 * mpegts.PacketBytes
	for _, shape := range slices.Sorted(maps.Keys(OddShapes)) {
		w := newOddWriter(1)
		w.writePicture(oddSPS, oddPPS, keyframeSlice)
		OddShapes[shape](w)
		w.endChunk(0)
		prefixes = append(prefixes, slices.Clone(w.chunks[0].Payload[:min(len(w.chunks[0].Payload), maxBytes)]))
	}
	return prefixes
}
