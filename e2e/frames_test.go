package e2e

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/mobile"
)

// encodedFrame is the InputFrame of typescript/src/input_frame.test.util.ts. Data is in Annex B or ADTS.
type encodedFrame struct {
	IsVideo                  bool   `json:"is_video"`
	IsKeyframe               bool   `json:"is_keyframe"`
	Data                     []byte `json:"data"`
	PresentationMicroseconds int64  `json:"presentation_us"`
	DecodeMicroseconds       int64  `json:"decode_us"`
}

// extractFrames returns the frames of an MPEG-TS file in decode order. Their clock is like a phone's, whose
// milliseconds have 32 bits until shortly after the start.
func extractFrames(t *testing.T, clip string) (frames []encodedFrame) {
	convertTicks := func(ticks int64) int64 { return ticks*100/9 + (1<<32-3000)*1000 }
	addVideo := func(presentationTicks, decodeTicks int64, units [][]byte, isKeyframe bool) error {
		data, err := h264.AnnexB(units).Marshal()
		frames = append(frames, encodedFrame{true, isKeyframe, data, convertTicks(presentationTicks), convertTicks(decodeTicks)})
		return err
	}
	reader := mpegts.Reader{R: bytes.NewReader(readFile(t, clip))}
	require.NoError(t, reader.Initialize())
	for _, track := range reader.Tracks() {
		switch codec := track.Codec.(type) {
		case *codecs.H264:
			reader.OnDataH264(track, func(pts, dts int64, units [][]byte) error {
				return addVideo(pts, dts, units, h264.IsRandomAccess(units))
			})
		case *codecs.H265:
			reader.OnDataH265(track, func(pts, dts int64, units [][]byte) error {
				return addVideo(pts, dts, units, h265.IsRandomAccess(units))
			})
		case *codecs.MPEG4Audio:
			reader.OnDataMPEG4Audio(track, func(pts int64, units [][]byte) error {
				for index, unit := range units {
					data, err := mpeg4audio.ADTSPackets{{Type: codec.Type, SampleRate: codec.SampleRate, ChannelConfig: 1, AU: unit}}.Marshal()
					require.NoError(t, err)
					microseconds := convertTicks(pts + int64(index*1024*90_000/codec.SampleRate))
					frames = append(frames, encodedFrame{Data: data, PresentationMicroseconds: microseconds, DecodeMicroseconds: microseconds})
				}
				return nil
			})
		}
	}
	for reader.Read() == nil { // The comparison with the clip finds an early error.
	}
	slices.SortStableFunc(frames, func(first, second encodedFrame) int { return int(first.DecodeMicroseconds - second.DecodeMicroseconds) })
	return frames
}

func (c testCluster) createMobileConfig(stream, videoCodec string) *mobile.Config {
	config := mobile.NewConfig()
	config.Servers, config.Stream, config.Token, config.VideoCodec = strings.Join(localcluster.ListURLs(c.Nodes[:3]...), ", "), stream, c.Token, videoCodec
	return config
}

func startMobilePublisher(t *testing.T, config *mobile.Config) *mobile.Publisher {
	publisher, err := mobile.Start(config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = publisher.Close() }) // A test that succeeds has closed it.
	return publisher
}

// writeFrames overwrites each frame's bytes after the call, as an encoder reuses its buffers.
func writeFrames(t *testing.T, publisher *mobile.Publisher, frames []encodedFrame) {
	for _, frame := range frames {
		data := bytes.Clone(frame.Data)
		if frame.IsVideo {
			require.NoError(t, publisher.WriteVideo(data, frame.PresentationMicroseconds, frame.DecodeMicroseconds))
		} else {
			require.NoError(t, publisher.WriteAudio(data, frame.PresentationMicroseconds))
		}
		clear(data)
	}
}

func endMobilePublisher(t *testing.T, publisher *mobile.Publisher) {
	require.NoError(t, publisher.End(waitTimeout.Milliseconds()))
	status := publisher.GetStatus()
	require.True(t, status.Stopped && !status.Connected && status.UnackedBytes == 0 && status.ErrorMessage == "", "%+v", status)
	require.Regexp(t, `^$|^the video codec is H\.265`, status.Warning)
	require.NoError(t, publisher.Close())
}

// separateConfiguration converts H.264 and AAC to what a phone's encoders return: frames without parameter sets
// and ADTS headers. Those of iOS have length prefixes.
func separateConfiguration(t *testing.T, publisher *mobile.Publisher, frames []encodedFrame, hasLengthPrefixes bool) []encodedFrame {
	require.NoError(t, publisher.ConfigureAudio([]byte{0x12, 0x08})) // AAC-LC, 44.1 kHz, mono.
	frames, isConfigured := slices.Clone(frames), false
	for index, frame := range frames {
		if !frame.IsVideo {
			frames[index].Data = frame.Data[7:]
			continue
		}
		var units, sets, others h264.AnnexB
		require.NoError(t, units.Unmarshal(frame.Data))
		for _, unit := range units {
			if unitType := h264.NALUType(unit[0] & 0x1f); unitType == h264.NALUTypeSPS || unitType == h264.NALUTypePPS {
				sets = append(sets, unit)
			} else {
				others = append(others, unit)
			}
		}
		configuration, _ := sets.Marshal()
		frames[index].Data, _ = others.Marshal()
		if hasLengthPrefixes {
			frames[index].Data, _ = h264.AVCC(others).Marshal()
		}
		if hasLengthPrefixes && !isConfigured {
			sps, pps := sets[0], sets[1]
			configuration = slices.Concat([]byte{1, sps[1], sps[2], sps[3], 0xff, 0xe1, 0, byte(len(sps))}, sps, []byte{1, 0, byte(len(pps))}, pps)
		}
		if !isConfigured {
			require.NoError(t, publisher.ConfigureVideo(configuration))
		}
		isConfigured = true
	}
	return frames
}

func TestEncodedFramesPlay(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for codec, options := range map[string]string{"h264": h264Options, "h265": h265Options, "": ""} {
		clip := encodeClip(t, 5, options+aacOptions)
		frames := extractFrames(t, clip)
		formats := []string{"typescript", "mobile"}
		if codec == "h264" {
			formats = append(formats, "android", "ios")
		}
		for _, format := range formats {
			stream := format + "-" + codec
			cluster.runSubtest(stream, func(t *testing.T, cluster testCluster) {
				if format == "typescript" {
					publisher := startTypeScript(t, "frames.test.main.js", cluster.Nodes, cluster.Token, stream, codec)
					require.NoError(t, json.NewEncoder(publisher.stdin).Encode(frames))
					publisher.requireSuccess()
				} else {
					publisher, written := startMobilePublisher(t, cluster.createMobileConfig(stream, codec)), frames
					if format != "mobile" {
						written = separateConfiguration(t, publisher, frames, format == "ios")
					}
					writeFrames(t, publisher, written)
					endMobilePublisher(t, publisher)
				}
				cluster.requireEqualFrames(stream, clip)
				require.Equal(t, 1, cluster.requireValidMarks(stream))
				decoder := startProcess(t, exec.Command("ffmpeg", "-v", "error", "-i", "-", "-f", "null", "-"))
				decoder.writeInput(cluster.readStream(cluster.Nodes, stream))
				decoder.requireSuccess()
				require.Empty(t, string(decoder.stderr.getBytes()))
			})
		}
	}
}

func TestMobilePublisherLosesNoFrameToFaults(t *testing.T) {
	t.Parallel()
	cluster, clips := startCluster(t), []string{encodeClip(t, 8, h264Options+aacOptions), encodeClip(t, 3, h264Options+aacOptions)}
	frames, config := extractFrames(t, clips[0]), cluster.createMobileConfig("news", "h264")
	parts := slices.Collect(slices.Chunk(frames, len(frames)/4+1))
	config.Token, config.SpoolDirectory = "invalid", t.TempDir()
	publisher := startMobilePublisher(t, config)
	waitUntilAcked := func() {
		waitUntil(t, "every frame is acked", func() bool { return publisher.GetStatus().UnackedBytes == 0 })
	}

	writeFrames(t, publisher, parts[0])
	waitUntil(t, "the token is refused", func() bool { return publisher.GetStatus().ErrorCode == "invalid_token" })
	config.Token = cluster.Token
	publisher.SetToken(config.Token)
	waitUntilAcked()

	writeFrames(t, publisher, parts[1])
	publisher.NotifyNetworkChange()
	waitUntilAcked()

	owner := cluster.FindNode(topology.NodeID(publisher.GetStatus().Node))
	require.NoError(t, owner.Kill())
	writeFrames(t, publisher, parts[2])
	waitUntilAcked()
	cluster.startNode(owner)

	// The app stops while nothing can be committed, and its next run has another clock.
	cluster.isolateEveryNode()
	writeFrames(t, publisher, parts[3])
	require.NoError(t, publisher.Close())
	require.NotZero(t, publisher.GetStatus().UnackedBytes)
	cluster.isolateNodes()
	publisher = startMobilePublisher(t, config)
	writeFrames(t, publisher, extractFrames(t, clips[1]))
	endMobilePublisher(t, publisher)

	cluster.requireEqualFrames("news", clips...)
	require.Equal(t, 2, cluster.requireValidMarks("news"))
	cluster.startBrowserScript("hls_sound.js").requireSuccess()
}
