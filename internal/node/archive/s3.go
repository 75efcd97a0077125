package archive

import (
	"context"
	"fmt"
	"io"
	"net/url"
	"path"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7"

	"github.com/covey-live/baton/internal/core/repair"
)

// listPageSize is small because the caller usually needs only the first name.
const listPageSize = 100

// S3Config names a bucket of an S3-compatible store.
type S3Config struct {
	// Endpoint is an http or https URL without a path.
	Endpoint, Region, Bucket, Prefix string
	// CredentialsFile has the format of ~/.aws/credentials. If it is empty, the AWS_* environment variables apply.
	CredentialsFile string
}

type s3Store struct {
	client         minio.Core
	bucket, prefix string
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
	// Package repair retries with its own backoff.
	client, err := minio.New(endpoint.Host, &minio.Options{Creds: keys, Secure: endpoint.Scheme == "https", Region: config.Region, MaxRetries: 2})
	if err != nil {
		return nil, err
	}
	return &s3Store{client: minio.Core{Client: client}, bucket: config.Bucket, prefix: config.Prefix}, nil
}

func (s *s3Store) getKey(name string) string { return path.Join("/", s.prefix, name)[1:] }

func (s *s3Store) OpenRange(ctx context.Context, name string, position, length int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(position, position+length-1); err != nil {
		return nil, err
	}
	body, _, _, err := s.client.GetObject(ctx, s.bucket, s.getKey(name), options)
	switch minio.ToErrorResponse(err).Code {
	case "InvalidObjectState":
		return nil, fmt.Errorf("%w: %w", repair.ErrColdObject, err)
	case minio.NoSuchKey:
		return nil, fmt.Errorf("%w: %w", errMissingObject, err)
	}
	return body, err
}

func (s *s3Store) DeleteObject(ctx context.Context, name string) error {
	err := s.client.RemoveObject(ctx, s.bucket, s.getKey(name), minio.RemoveObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey { // Some stores answer 404 where S3 answers 204.
		return nil
	}
	return err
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
