package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/covey-live/baton/internal/core/repair"
)

const (
	// listPageSize is small because the caller usually needs only the first name.
	listPageSize    = 100
	clusterIDHeader = "X-Amz-Meta-Baton-Cluster"
)

// S3Config names a bucket of an S3-compatible store.
type S3Config struct {
	// Endpoint is an http or https URL without a path.
	Endpoint, Region, Bucket, Prefix string
	// CredentialsFile has the format of ~/.aws/credentials. If it is empty, the AWS_* environment variables apply.
	CredentialsFile string
	// ClusterID goes into the metadata of each upload.
	ClusterID string
	// GetTime dates requests, and decides whether the store's certificate is valid. It is called outside events. nil means time.Now.
	GetTime func() time.Time
}

type s3Store struct {
	client         minio.Core
	bucket, prefix string
	metadata       map[string]string
	// lastProbe is nil until a probe has had a definite result.
	lastProbe atomic.Pointer[probeResult]
}

// OpenS3 loads the credentials. It sends no request, so a node starts while its store is down.
func OpenS3(config S3Config) (ObjectStore, error) {
	keys, err := loadCredentials(config.CredentialsFile)
	if err != nil {
		return nil, err
	}
	endpoint, err := url.Parse(config.Endpoint)
	if err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	if transport.TLSClientConfig != nil {
		transport.TLSClientConfig.Time = config.GetTime
	}
	return newS3Store(config, endpoint, keys, transport)
}

func newS3Store(config S3Config, endpoint *url.URL, keys *credentials.Credentials, next http.RoundTripper) (ObjectStore, error) {
	transport := s3Transport{next: next, keys: keys, getTime: config.GetTime}
	if transport.getTime == nil {
		transport.getTime = time.Now
	}
	// Package repair retries with its own backoff.
	client, err := minio.New(endpoint.Host, &minio.Options{Creds: keys, Secure: endpoint.Scheme == "https", Region: config.Region, Transport: transport, MaxRetries: 2})
	if err != nil {
		return nil, err
	}
	return &s3Store{client: minio.Core{Client: client}, bucket: config.Bucket, prefix: config.Prefix, metadata: map[string]string{clusterIDHeader: config.ClusterID}}, nil
}

func (s *s3Store) getKey(name string) string { return path.Join("/", s.prefix, name)[1:] }

func (s *s3Store) OpenRange(ctx context.Context, name string, position, length int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	err := options.SetRange(position, position+length-1)
	if err != nil {
		return nil, err
	}
	body, _, _, err := s.client.GetObject(ctx, s.bucket, s.getKey(name), options)
	return body, classifyError(err)
}

// HasObject avoids GET for an object that exists, since S3 Intelligent-Tiering counts that as an access.
// A reply to HEAD has no error document, so only a GET shows that the object is missing.
func (s *s3Store) HasObject(ctx context.Context, name string, minBytes int64) (bool, error) {
	stored, err := s.client.StatObject(ctx, s.bucket, s.getKey(name), minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).StatusCode != http.StatusNotFound {
		return err == nil && (stored.Size < 0 || stored.Size >= minBytes), err // The size is -1 without Content-Length.
	}
	body, err := s.OpenRange(ctx, name, 0, 1)
	switch {
	case err == nil:
		return true, body.Close()
	case errors.Is(err, repair.ErrColdObject):
		return true, nil
	case errors.Is(err, errMissingObject):
		return false, nil
	}
	return false, err
}

func (s *s3Store) ReadClusterID(ctx context.Context, name string) (string, error) {
	stored, err := s.client.StatObject(ctx, s.bucket, s.getKey(name), minio.StatObjectOptions{})
	return stored.Metadata.Get(clusterIDHeader), err
}

func (s *s3Store) DeleteObject(ctx context.Context, name string) error {
	err := classifyError(s.client.RemoveObject(ctx, s.bucket, s.getKey(name), minio.RemoveObjectOptions{}))
	if errors.Is(err, errMissingObject) { // Some stores answer 404 where S3 answers 204.
		return nil
	}
	return err
}

// classifyError believes NoSuchKey only in an error document. The client assigns that code to any other 404 too.
func classifyError(err error) error {
	switch response := minio.ToErrorResponse(err); {
	case response.Code == "InvalidObjectState":
		return fmt.Errorf("%w: %w", repair.ErrColdObject, err)
	case response.Code != minio.NoSuchKey:
		return err
	case response.XMLName.Local == "":
		return errors.New("status 404 without an S3 error document: a proxy may lack its route to the store")
	}
	return fmt.Errorf("%w: %w", errMissingObject, err)
}

func (s *s3Store) ListObjects(ctx context.Context, after string, visit func(name string) bool) error {
	options := minio.ListObjectsOptions{Prefix: strings.TrimPrefix(s.getKey("")+"/", "/"), Recursive: true, MaxKeys: listPageSize}
	if after != "" {
		options.StartAfter = s.getKey(after)
	}
	for object := range s.client.ListObjectsIter(ctx, s.bucket, options) {
		if object.Err != nil || !visit(strings.TrimPrefix(object.Key, options.Prefix)) {
			return object.Err
		}
	}
	return ctx.Err() // The iterator ends without an error if ctx does.
}
