package archive

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// openGoogleMock sends every request to handler on loopback. Only the endpoint's name is Google's.
func openGoogleMock(t *testing.T, handler http.Handler) *s3Store {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	dialMock := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", server.Listener.Addr().String())
	}
	transport := &http.Transport{DialContext: dialMock, DialTLSContext: dialMock, TLSNextProto: map[string]func(string, *tls.Conn) http.RoundTripper{}}
	client, err := minio.New("storage.googleapis.com", &minio.Options{Creds: credentials.NewStaticV4("id", "secret", ""), Secure: true, Region: "auto", Transport: transport})
	require.NoError(t, err)
	return &s3Store{client: minio.Core{Client: client}, bucket: "baton"}
}

func TestLargeUploadToGoogleIsVerifiedWithoutADownload(t *testing.T) {
	isDownloaded, err := uploadPayload(t, openGoogleMock(t, &fakeS3{}), 2*partBytes)
	require.NoError(t, err)
	require.False(t, isDownloaded)

	isDownloaded, err = uploadPayload(t, openGoogleMock(t, &fakeS3{ignoresObjectMD5: true}), 2*partBytes)
	require.NoError(t, err, "the second pass must send the same object")
	require.True(t, isDownloaded)

	_, err = uploadPayload(t, openGoogleMock(t, &fakeS3{corruptsInTransit: true}), 2*partBytes)
	require.True(t, isDigestError(err), "err=%v", err)
}

// It is not parallel, because it measures the allocations of the process.
func TestUploadToGoogleDoesNotBufferTheObject(t *testing.T) {
	content := bytes.NewReader(make([]byte, 128<<20))
	store := openGoogleMock(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		if r.Method == http.MethodHead {
			w.Header().Set("Content-Length", fmt.Sprint(content.Size()))
		}
	}))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := store.PutObject(t.Context(), "news/1", content, content.Size())
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(partBytes))
}

func TestDeletionOfAMissingObjectSucceeds(t *testing.T) {
	require.NoError(t, openGoogleMock(t, &fakeS3{reportsMissingKey: true}).DeleteObject(t.Context(), "news/1"))
}

func startMinIO(t *testing.T) (endpoint, credentialsFile string) {
	ports, err := localcluster.ReservePorts("")
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	address, directory, secret := fmt.Sprintf("127.0.0.1:%d", ports.GetPort(1)), t.TempDir(), rand.Text()
	command := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "minio"), "server", "--address", address, "--certs-dir", t.TempDir(), t.TempDir())
	command.Env = append(os.Environ(), "MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_ROOT_USER=baton", "MINIO_ROOT_PASSWORD="+secret, "HOME="+directory)
	command.SysProcAttr = localcluster.NewChildAttributes()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	credentialsFile = filepath.Join(directory, "credentials")
	require.NoError(t, os.WriteFile(credentialsFile, []byte("[default]\naws_access_key_id = baton\naws_secret_access_key = "+secret+"\n"), 0o600))
	return "http://" + address, credentialsFile
}

func TestMinIOVerifiesUploadsWithAndWithoutObjectLock(t *testing.T) {
	t.Parallel()
	endpoint, credentialsFile := startMinIO(t)
	for _, hasLock := range []bool{false, true} {
		opened, err := OpenS3(S3Config{Endpoint: endpoint, Bucket: fmt.Sprint("lock-", hasLock), Prefix: "cluster", CredentialsFile: credentialsFile})
		require.NoError(t, err)
		store := opened.(*s3Store)
		require.Eventually(t, func() bool {
			return store.client.MakeBucket(t.Context(), store.bucket, minio.MakeBucketOptions{ObjectLocking: hasLock}) == nil
		}, time.Minute, 200*time.Millisecond)
		if hasLock {
			require.NoError(t, store.client.SetObjectLockConfig(t.Context(), store.bucket, new(minio.Compliance), new(uint(1)), new(minio.Days)))
		}
		for _, size := range []int64{1000, partBytes, partBytes + 1} {
			isVerified, err := store.PutObject(t.Context(), fmt.Sprint("news/", size), io.LimitReader(rand.Reader, size), size)
			require.NoError(t, err)
			require.True(t, isVerified, "has_lock=%t, size=%d", hasLock, size)
		}
		require.NoError(t, store.DeleteObject(t.Context(), "news/1000"))
		var names []string
		require.NoError(t, store.ListObjects(t.Context(), "", func(name string) bool { names = append(names, name); return true }))
		require.Equal(t, []string{"news/16777216", "news/16777217"}, names)
	}
}
