package config

import (
	"log/slog"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

func FuzzEncodedFileKeepsValues(f *testing.F) {
	f.Add("a: b # \"c\"\n\\ é\u2028\x7f\ufeff", uint64(1_000_000_001), uint32(1500))
	f.Add("0123", uint64(1536<<20), uint32(0))
	f.Fuzz(func(t *testing.T, text string, size uint64, nanoseconds uint32) {
		expected := DefaultNode()
		expected.DataDirectory, expected.LogLevel, expected.Storage.BufferedIO = text, slog.LevelWarn, true
		expected.Retention = Retention{time.Second + time.Duration(nanoseconds), ByteSize(size)}
		if !utf8.ValidString(text) || expected.Validate() != nil || size > 1<<53 {
			t.Skip("no file decodes to this configuration")
		}
		var actual Node
		require.NoError(t, Decode([]byte(expected.GetSettings().EncodeFile()), &actual))
		require.Equal(t, expected, actual)
	})
}

func TestClusterSettingsDifferOnlyInEffectiveValues(t *testing.T) {
	first, second := DefaultNode(), DefaultNode()
	first.Archive = Archive{Endpoint: "https://s3.invalid", Prefix: "a", CredentialsFile: "x"}
	second.Archive, second.MaxStreams = Archive{Endpoint: "https://s3.invalid/", Prefix: "/a/"}, 1
	first.Retention.MaxStreamSize, second.Retention.MaxStreamSize = 1<<30, 1<<30+1
	require.Equal(t, []string{"retention.max_stream_size"}, first.GetClusterSettings().ListDifferentKeys(second.GetClusterSettings()))
}

func TestListenersNeedDistinctPorts(t *testing.T) {
	node := DefaultNode()
	require.NoError(t, Decode([]byte("direct: {srt_listen: ':7443', rtmp_listen: '127.0.0.1:1935', rtmps_listen: '127.0.0.2:1935'}"), &node))
	require.EqualError(t, Decode([]byte("metrics: {listen: '127.0.0.1:7443'}"), &node), "client.listen and metrics.listen both use TCP port 7443")
}

func TestSyntaxErrorNamesAPastedCharacter(t *testing.T) {
	for _, text := range []string{"retention:\n\tmax_age: 1h", "#\nlog_level:\u00a0warn\nmax_streams: 1", "#\n```yaml"} {
		require.ErrorContains(t, Decode([]byte(text), new(DefaultNode())), "line 2 has a tab, a no-break space or a Markdown fence")
	}
}
