package archive

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/covey-live/baton/internal/core/env"
)

const (
	// probeName is not the name of a segment, so the sweep skips it.
	probeName    = ".checksum-probe"
	probeContent = "probe"
	// emptyContentMD5 is well-formed, and does not match probeContent.
	emptyContentMD5 = "1B2M2Y8AsgTpgAmY7PhCfg=="
	// probeLifetime limits a node to about 24 small requests an hour.
	probeLifetime = 10 * time.Minute
)

type probeResult struct {
	isEnforced bool
	probedAt   time.Time
}

// PutObject sends Content-MD5 with the object or each of its parts, which Object Lock also requires.
func (s *s3Store) PutObject(ctx context.Context, name string, content io.Reader, size int64) (isVerified bool, err error) {
	var expectedETag string
	if seeker, canSeek := content.(io.ReadSeeker); canSeek && s3utils.IsGoogleEndpoint(*s.client.EndpointURL()) {
		expectedETag, err = s.putWholeObject(ctx, name, seeker, size)
	} else {
		expectedETag, err = s.putParts(ctx, name, content, size)
	}
	if err != nil {
		return false, err
	}
	stored, err := s.client.StatObject(ctx, s.bucket, s.getKey(name), minio.StatObjectOptions{})
	if err != nil {
		return false, err
	}
	if stored.Size != size {
		return false, fmt.Errorf("the store has %d bytes, expected %d: %w", stored.Size, size, env.ErrCorrupt)
	}
	// The ETag of an object that is encrypted with a KMS key is not a digest of its content.
	isETagValid := strings.EqualFold(stored.ETag, expectedETag) || strings.HasPrefix(stored.Metadata.Get("X-Amz-Server-Side-Encryption"), "aws:kms")
	return isETagValid && s.enforcesChecksums(ctx), nil
}

// putParts holds one part in memory.
func (s *s3Store) putParts(ctx context.Context, name string, content io.Reader, size int64) (expectedETag string, err error) {
	digest := newETagDigest()
	options := minio.PutObjectOptions{SendContentMd5: true, PartSize: partBytes, DisableContentSha256: true, UserMetadata: s.metadata}
	_, err = s.client.Client.PutObject(ctx, s.bucket, s.getKey(name), io.TeeReader(content, digest), size, options)
	return digest.formatETag(), err
}

// putWholeObject reads content twice, and sends one request. Google Cloud Storage gives a multipart
// object no MD5, and for that endpoint the client would otherwise buffer the whole object.
func (s *s3Store) putWholeObject(ctx context.Context, name string, content io.ReadSeeker, size int64) (expectedETag string, err error) {
	digest := md5.New()
	_, err = io.Copy(digest, content)
	if err != nil {
		return "", err
	}
	_, err = content.Seek(0, io.SeekStart)
	if err != nil {
		return "", err
	}
	_, err = s.client.PutObject(ctx, s.bucket, s.getKey(name), content, size, base64.StdEncoding.EncodeToString(digest.Sum(nil)), "", minio.PutObjectOptions{DisableContentSha256: true, UserMetadata: s.metadata})
	return hex.EncodeToString(digest.Sum(nil)), err
}

// enforcesChecksums reports whether the store rejects a wrong checksum. An accepted upload does not
// show that, and neither does a matching ETag, which a store could copy from the request.
func (s *s3Store) enforcesChecksums(ctx context.Context) bool {
	if last := s.lastProbe.Load(); last != nil && time.Since(last.probedAt) < probeLifetime {
		return last.isEnforced
	}
	err := s.probeObjectChecksum(ctx)
	if isDigestError(err) {
		err = s.probePartChecksum(ctx)
	}
	if err == nil || isDigestError(err) {
		s.lastProbe.Store(&probeResult{isDigestError(err), time.Now()})
	}
	return isDigestError(err)
}

func (s *s3Store) probeObjectChecksum(ctx context.Context) error {
	_, err := s.client.PutObject(ctx, s.bucket, s.getKey(probeName), strings.NewReader(probeContent), int64(len(probeContent)), emptyContentMD5, "", minio.PutObjectOptions{DisableContentSha256: true})
	if err == nil {
		_ = s.DeleteObject(ctx, probeName) // The next probe replaces an object that remains.
	}
	return err
}

func (s *s3Store) probePartChecksum(ctx context.Context) error {
	key := s.getKey(probeName)
	uploadID, err := s.client.NewMultipartUpload(ctx, s.bucket, key, minio.PutObjectOptions{})
	if err != nil {
		return err
	}
	_, err = s.client.PutObjectPart(ctx, s.bucket, key, uploadID, 1, strings.NewReader(probeContent), int64(len(probeContent)), minio.PutObjectPartOptions{Md5Base64: emptyContentMD5, DisableContentSha256: true})
	_ = s.client.AbortMultipartUpload(ctx, s.bucket, key, uploadID) // A lifecycle rule removes an upload that remains.
	return err
}

func isDigestError(err error) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.Code == minio.BadDigest || response.Code == minio.InvalidDigest
}
