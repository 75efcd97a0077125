package bench

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSnapshotFollowsAppendsAndDeletions(t *testing.T) {
	s := &snapshot{source: t.TempDir(), destination: filepath.Join(t.TempDir(), "copy")}
	require.NoError(t, os.Mkdir(filepath.Join(s.source, "index"), 0o700))
	large := bytes.Repeat([]byte("0123456"), mutableTailBytes/7+1000)
	for _, files := range []map[string][]byte{
		{"chunks": large[:len(large)-500], "index/old": []byte("old"), "manifest": []byte("long content")},
		{"chunks": large, "index/new": []byte("new"), "manifest": []byte("short")},
	} {
		require.NoError(t, os.RemoveAll(filepath.Join(s.source, "index/old")))
		for name, content := range files {
			require.NoError(t, os.WriteFile(filepath.Join(s.source, name), content, 0o600))
		}
		require.NoError(t, s.copyChanges())
		for name, expected := range files {
			actual, err := os.ReadFile(filepath.Join(s.destination, name))
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, actual), name)
		}
	}
	require.NoFileExists(t, filepath.Join(s.destination, "index/old"))
}
