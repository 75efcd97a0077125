// Package localstore runs a SeaweedFS server on loopback, as the archive of a test or a benchmark.
package localstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/testkit/localcluster"
)

// Program is the name of the SeaweedFS executable.
const Program = "weed"

const (
	bucket       = "baton"
	startTimeout = 90 * time.Second
	pollInterval = 200 * time.Millisecond

	httpPortIndex, grpcPortIndex = 1, 2
)

// Server is a running object store with one bucket.
type Server struct {
	// Settings points a node at the bucket.
	Settings config.Archive
	// SecretKey is the secret in Settings.CredentialsFile.
	SecretKey string
	// Process may be paused to simulate an outage.
	Process *os.Process
	client  *minio.Client
	ports   map[string]localcluster.PortBlock
}

// Start starts a server whose files are in the existing directory, and returns once it accepts
// writes. The caller must call Close.
func Start(ctx context.Context, directory string) (_ *Server, err error) {
	s := &Server{SecretKey: rand.Text()}
	defer func() {
		if err != nil {
			s.Close()
		}
	}()
	portFlags, address, err := s.reservePorts()
	if err != nil {
		return nil, err
	}
	s.Settings = config.Archive{Endpoint: "http://" + address, Bucket: bucket, CredentialsFile: filepath.Join(directory, "credentials")}
	s.client, err = minio.New(address, &minio.Options{Creds: credentials.NewStaticV4("baton", s.SecretKey, ""), MaxRetries: 1})
	if err != nil {
		return nil, err
	}
	startErr := s.startProcess(directory, portFlags)
	if startErr != nil {
		return nil, startErr
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for err := s.probeBucket(ctx); err != nil; err = s.probeBucket(ctx) {
		if ctx.Err() != nil {
			return nil, fmt.Errorf("%s accepted no write; its log is in %s: %w", Program, directory, err)
		}
		time.Sleep(pollInterval)
	}
	// After its first write, the server blocks further ones until about 15 s after its start.
	probeErr := s.probeBucket(ctx)
	if probeErr != nil {
		return nil, probeErr
	}
	return s, nil
}

// ListObjects returns the names of all objects but the markers of owners.
func (s *Server) ListObjects(ctx context.Context) (names []string, err error) {
	for object := range s.client.ListObjects(ctx, bucket, minio.ListObjectsOptions{Recursive: true}) {
		err = errors.Join(err, object.Err)
		if !strings.Contains(object.Key, ".owner-") {
			names = append(names, object.Key)
		}
	}
	return names, err
}

// Close kills the server and waits for it.
func (s *Server) Close() {
	if s.Process != nil {
		_ = s.Process.Kill()
		_, _ = s.Process.Wait()
	}
	for service, ports := range s.ports {
		// No flag changes this path.
		os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", service, ports.GetPort(grpcPortIndex)))
		ports.Release()
	}
}

func (s *Server) reservePorts() (flags []string, s3Address string, err error) {
	s.ports = map[string]localcluster.PortBlock{}
	for _, service := range []string{"master", "volume", "filer", "s3"} {
		ports, err := localcluster.ReservePorts("")
		if err != nil {
			return nil, "", err
		}
		s.ports[service] = ports
		flags = append(flags, fmt.Sprintf("-%s.port=%d", service, ports.GetPort(httpPortIndex)), fmt.Sprintf("-%s.port.grpc=%d", service, ports.GetPort(grpcPortIndex)))
	}
	return flags, fmt.Sprintf("127.0.0.1:%d", s.ports["s3"].GetPort(httpPortIndex)), nil
}

func (s *Server) startProcess(directory string, portFlags []string) error {
	identities := fmt.Sprintf(`{"identities": [{"name": "baton", "credentials": [{"accessKey": "baton", "secretKey": %q}], "actions": ["Admin"]}]}`, s.SecretKey)
	logFile, err := os.Create(filepath.Join(directory, "weed.log"))
	if err != nil {
		return err
	}
	defer logFile.Close()
	err = errors.Join(
		os.WriteFile(filepath.Join(directory, "s3.json"), []byte(identities), 0o600),
		os.WriteFile(s.Settings.CredentialsFile, []byte("[default]\naws_access_key_id = baton\naws_secret_access_key = "+s.SecretKey+"\n"), 0o600),
	)
	if err != nil {
		return err
	}
	command := exec.Command(Program, append([]string{
		"-logdir=.", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.peers=none", "-master.telemetry=false",
		"-master.volumeSizeLimitMB=1024", "-volume.max=1000", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0",
		"-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock",
	}, portFlags...)...)
	command.Dir, command.Stdout, command.Stderr, command.SysProcAttr = directory, logFile, logFile, localcluster.NewChildAttributes()
	err = command.Start()
	s.Process = command.Process
	return err
}

func (s *Server) probeBucket(ctx context.Context) error {
	createErr := s.client.MakeBucket(ctx, bucket, minio.MakeBucketOptions{})
	_, err := s.client.PutObject(ctx, bucket, "probe", strings.NewReader("1"), 1, minio.PutObjectOptions{})
	if err != nil {
		return errors.Join(createErr, err)
	}
	return s.client.RemoveObject(ctx, bucket, "probe", minio.RemoveObjectOptions{})
}
