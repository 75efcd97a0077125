package archive_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/node/archive"
	"github.com/covey-live/baton/internal/node/archive/localstore"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

func TestIterationFindsTheFirstObjectOfEachStream(t *testing.T) {
	testenv.SkipSlowTest(t)
	testenv.RequireProgram(t, localstore.Program)
	server, err := localstore.Start(t.Context(), t.TempDir())
	require.NoError(t, err)
	t.Cleanup(server.Close)
	settings := server.Settings

	// Each prefix must skip the objects of the earlier ones.
	for _, prefix := range []string{"cluster2", "cluster", ""} {
		store, err := archive.OpenS3(archive.S3Config{
			Endpoint: settings.Endpoint, Region: settings.Region, Bucket: settings.Bucket, Prefix: prefix, CredentialsFile: settings.CredentialsFile,
		})
		require.NoError(t, err)
		names := []string{"README", "news/0-9-1.1.segment", "other/notes.txt"}
		for _, stream := range []string{"news", "news-2", "news.3", "news4"} {
			for _, start := range []int{90, 100} {
				names = append(names, fmt.Sprintf("%s/%020d-%020d-7.%d.segment", stream, start, start+10, start))
			}
		}
		for _, name := range names {
			_, err := store.PutObject(t.Context(), name, strings.NewReader("x"), 1)
			require.NoError(t, err)
		}
		expected := []string{"news 7.90 [90, 100)", "news-2 7.90 [90, 100)", "news.3 7.90 [90, 100)", "news4 7.90 [90, 100)"}
		require.ElementsMatch(t, expected, listFirstObjects(t, store), "prefix=%q", prefix)
	}
}

func listFirstObjects(t *testing.T, store archive.ObjectStore) (found []string) {
	loop := host.NewLoop()
	opened := archive.New(store, loop, nil)
	defer opened.Close()
	for previous := ""; ; {
		var first record.Descriptor
		stream, err := host.Await(t.Context(), loop, func(done func(string, error)) {
			opened.FindNextStream(previous, func(stream string, sealed record.Descriptor, err error) {
				first = sealed
				done(stream, err)
			})
		})
		require.NoError(t, err)
		if stream == "" {
			return found
		}
		description := fmt.Sprintf("%s %v [%d, %d)", stream, first.ID, first.Start, first.End)
		require.NotContains(t, found, description)
		previous, found = stream, append(found, description)
	}
}
