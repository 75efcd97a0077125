package mobile

import (
	"bytes"
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// e2e/frames_test.go publishes to a cluster.

func TestBindingsHaveTheWholeAPI(t *testing.T) {
	testenv.SkipSlowTest(t)
	directory := t.TempDir()
	output, err := exec.CommandContext(t.Context(), "go", "tool", "gobind", "-lang=go,java,objc", "-javapkg=live.covey.baton", "-prefix=Baton", "-outdir", directory, ".").CombinedOutput()
	require.NoError(t, err, "%s", output)
	for path, declarations := range map[string][]string{
		"java/live/covey/baton/mobile/Mobile.java":    {"Publisher start(Config config) throws Exception", "String exportSpool(String directory)"},
		"java/live/covey/baton/mobile/Config.java":    {"public Config()", "void setSpoolDirectory(String v)"},
		"java/live/covey/baton/mobile/Status.java":    {"long getRecommendedVideoBitsPerSecond()"},
		"java/live/covey/baton/mobile/Publisher.java": {"void writeVideo(byte[] data, long presentationMicroseconds, long decodeMicroseconds)", "void notifyNetworkChange()", "void end(long timeoutMilliseconds)"},
		"src/gobind/BatonMobile.objc.h":               {"BatonMobileStart(", "(BOOL)writeAudio:", "int64_t recommendedVideoBitsPerSecond"},
	} {
		source, err := os.ReadFile(filepath.Join(directory, path))
		require.NoError(t, err)
		require.NotContains(t, string(source), "// skipped", path) // gobind omits what it cannot bind.
		for _, declaration := range declarations {
			require.Contains(t, string(source), declaration, path)
		}
	}
}

// gomobile itself needs the Android NDK or Xcode.
func TestPackageCompilesForPhones(t *testing.T) {
	testenv.SkipSlowTest(t)
	for _, system := range []string{"android", "ios"} {
		command := exec.CommandContext(t.Context(), "go", "build", ".")
		command.Env = append(os.Environ(), "GOOS="+system, "GOARCH=arm64", "CGO_ENABLED=0", "GOFLAGS=")
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s: %s", system, output)
	}
}

// createOfflineConfig names a server that never answers.
func createOfflineConfig(t *testing.T) *Config {
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	config := NewConfig()
	config.Servers, config.Stream, config.Token, config.VideoCodec = "http://"+listener.Addr().String(), "news", "token", ""
	return config
}

var adtsFrame = []byte{0xff, 0xf1, 0x4c, 0x80, 0x01, 0x1f, 0xfc, 0}

func TestInvalidInputIsRefused(t *testing.T) {
	for expected, edit := range map[string]func(*Config){
		"no server":             func(c *Config) { c.Servers = " , " },
		"stream name":           func(c *Config) { c.Stream = "a/b" },
		"token is empty":        func(c *Config) { c.Token = "" },
		`video_codec="aac"`:     func(c *Config) { c.VideoCodec = "aac" },
		`audio_codec=""`:        func(c *Config) { c.AudioCodec = "" },
		"video_bits_per_second": func(c *Config) { c.VideoCodec, c.VideoBitsPerSecond = "h264", 0 },
		"PEM":                   func(c *Config) { c.RootCertificates = "text" },
	} {
		config := createOfflineConfig(t)
		edit(config)
		_, err := Start(config)
		require.ErrorContains(t, err, expected)
	}
	_, err := Start(nil)
	require.ErrorContains(t, err, "null")

	publisher, err := Start(createOfflineConfig(t))
	require.NoError(t, err)
	require.ErrorContains(t, publisher.WriteVideo([]byte{1}, 0, 0), "no video codec")
	require.ErrorContains(t, publisher.WriteVideo([]byte{1}, 60_000_000, 0), "composition_offset=1m0s")
	require.ErrorContains(t, publisher.WriteAudio(nil, 0), "has 0 bytes")
	require.NoError(t, publisher.Close())
	require.ErrorIs(t, publisher.WriteAudio(adtsFrame, 0), client.ErrClosed)
}

func TestEndTimesOutAndCloseReturnsWhileAWriteBlocks(t *testing.T) {
	config := createOfflineConfig(t)
	config.MaxBufferBytes = 1000
	publisher, err := Start(config)
	require.NoError(t, err)
	writeError := make(chan error)
	go func() {
		var err error
		for microseconds := int64(0); err == nil; microseconds += 21_333 {
			err = publisher.WriteAudio(adtsFrame, microseconds)
		}
		writeError <- err
	}()
	require.Eventually(t, func() bool { return publisher.GetStatus().BufferFull }, time.Minute, time.Millisecond)
	require.ErrorContains(t, publisher.End(10), "has not ended after 10 ms")
	require.ErrorIs(t, publisher.Close(), client.ErrUnackedBytes)
	require.ErrorIs(t, <-writeError, client.ErrClosed)
	require.True(t, publisher.GetStatus().Stopped)
}

func TestCloseHandsUndeliveredFramesToTheCaller(t *testing.T) {
	const frameCount = 50
	publisher, err := Start(createOfflineConfig(t))
	require.NoError(t, err)
	for index := range int64(frameCount) {
		require.NoError(t, publisher.WriteAudio(adtsFrame, 21_333*index))
	}
	require.ErrorIs(t, publisher.Close(), client.ErrUnackedBytes)
	require.Equal(t, frameCount, bytes.Count(publisher.GetUnackedBytes(), adtsFrame))
}

func TestRecommendationLeavesRoomForAudioAndTheContainer(t *testing.T) {
	config := NewConfig()
	for total, expected := range map[int64]int64{0: 4_000_000, 9_000_000: 4_000_000, 2_278_000: 2_000_000, 200_000: 100_000} {
		require.Equal(t, expected, config.chooseVideoBitrate(total))
	}
}

func TestOpusThatWasNotDeliveredCanBeExported(t *testing.T) {
	const frameCount = 50
	config, packet := createOfflineConfig(t), []byte{0xfc, 0xff, 0xfe}
	config.AudioCodec, config.SpoolDirectory = "opus", t.TempDir()
	publisher, err := Start(config)
	require.NoError(t, err)
	for index := range int64(frameCount) {
		require.NoError(t, publisher.WriteAudio(packet, 20_000*index))
	}
	require.NoError(t, publisher.Close())
	description, err := ExportSpool(config.SpoolDirectory)
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(config.SpoolDirectory, "unacked-*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	require.Contains(t, description, paths[0])
	exported, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.Contains(t, string(exported), "Opus", "the PMT lacks the codec")
	require.Equal(t, frameCount, bytes.Count(exported, append([]byte{0x7f, 0xe0, byte(len(packet))}, packet...)))
}
